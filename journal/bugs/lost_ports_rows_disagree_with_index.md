# A lost port's rows disagreed with their indexes, for good

**How it showed.** A port was lost while it was reseeding the only copy of a table. After `retire --accept`, `WHERE code = 1` gave a row whose code was 10001, and a count through the index was 0 where a scan found 448.
A unique index took a second row with a value that it had. `tidemark check` found nothing, since every copy was filled from that one.

**Cause.** A reseed goes by the order of the keys, so all of a table's rows come before any of its indexes' entries. The retirement keeps such a copy and calls it incomplete, but the operator can see and mend only rows.
By reading, the same can come of an heir whose fill is ahead of the stream, and of a schema change's rows that are kept after a gap. So the fix covers all incomplete rows that come from a copy.

**Fix.**

- A reader does without the entries of such rows, and scans, as it does for an index that is not built (`Access::may_be_torn`).
- Before it accepts them, `retire` has their writer add the entries that are missing and remove those that fit no row (`sql/src/mending.rs`).
- If two rows then have one value of a unique index, since one is newer than the other, `--accept` names the value and accepts nothing.
- A block that had begun before the mending still got the wrong row after the acceptance. So each site notes the tick of the last step before it, and reads at or before that scan too.

**Test.** `tests/defects/placement/lost_ports_rows_disagree_with_index.py`. It fails without the fix, and without its last part. A group's rows, a home table, deletions, `tidemark.at` and an heir outside the `admin_sites` were tried by hand.

**Cost.** Until such rows are accepted, a query by a secondary index scans them. Each run of `retire` reads them and their entries once. A site's state has one more optional field, which is set only after such a loss.
It does not mend a cluster that has accepted such rows already: drop and make those indexes again.
