# One part of each read what another wrote

**Found by** an independent test of the clients.

**How it showed.** `tidemark each` lets one site's part read what another's has written: copies are copied again, and sums are off.

**Cause.** The parts commit apart, and only the written rows were kept to a share.

**Fix.** [The check of the plan](each_calls_function_for_other_sites_rows.md) refuses it.

**Cost.** None beyond that of the check.

**Test.** `tests/defects/tools/each_reads_what_another_part_wrote.py`.
