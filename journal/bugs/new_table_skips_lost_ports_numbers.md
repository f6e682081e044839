# A new table skipped the numbers of a port that had been lost before it was made

**How it showed.** In a table that was made after a lost port's retirement, the first row of that port, or of one of its groups, had `_version` and `seq` 2^34 + 1. Both are promised to be 1 (P22, P29).

**Cause.** The [version floor](heir_reuses_lost_versions.md) held for every table of an owner, also for those that the lost port never knew.

**Fix.** A table notes the owners' floors when it is made, and only what they have risen by since counts (`Table::floor`). It notes none until the ends of the lost port's stream are agreed,
since a survivor might still tell that port of the table.

**Test.** `tests/defects/placement/new_table_skips_lost_ports_numbers.py`.

**Cost.** A table's definition has one more optional field, which is set only in a cluster that has lost a port.
