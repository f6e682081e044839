# With many links cut, the last way round them was found too late

**Found by** `tidemark verify` on 20 ports, in `cut-links`. No answer was wrong.

**How it showed.** Ports far from the one bridge had reads that were 3 to 5 s old, and refused writes, although a way existed.

**Cause and fix.** Links whose detours kept ending were taken for noisy, and the search tried its ways in a poor order. [The table of bad lines](../the-table-of-bad-lines.md#many-cut-links) has the details.

**Test.** `when_links_are_cut_one_by_one_until_one_port_joins_two_halves_all_are_in_reach_two_seconds_later`, in the simulator. It has not been run with the fix taken out. The example `troubled_network` was, and took up to 3.3 s.
