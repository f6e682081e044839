# A second loss drops the first port's backup

Class: loss

**Found by:** an independent test of the operator's tools.

**How it showed:** C was lost after B's rows had been gathered, and before B's backup was loaded. `retire B C --backup --accept` opened B's tables empty, and confirmed its requests.

**Cause:** the second removal keeps only the names of the first loss's unaccepted parts. The command loaded only what the present losses had left.

**Fix:** the lineage remembers each gathering until the acceptance: its sites, and which copies could be continued. `retire` loads one gathering after another, the latest first, whether or not its
sites are named. Each has its own extraction and progress file. Simply adding B's tables to C's would have loaded them twice in the usual case, where the operator is looking at loaded rows, and have brought back
those that an administrator had deleted.

**Cost:** an optional field in the lineage, which only format 11 has.

**Later:** [format 10](second_loss_in_format_10_skips_backup.md), and [an heir that had loaded part of a table](lost_heir_keeps_out_rest_of_table.md).

**Test:** `second_loss_drops_first_ports_backup.py`, and `second_loss_loads_each_backup_once.py`, with last writes, a lost heir and rows that were loaded already.
