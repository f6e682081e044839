# A table that `retire --backup` matched by name could lose rows or get NULLs

**How it showed.** With `--other-cluster`, a table that now had another owner column got none of the lost port's rows. A column with a default, which the backup lacked, was filled with NULL. The command exited 0.

**Cause.** Only the columns' names were compared, and the rows were chosen by the backup's owner column. A missing column is given [the value that it was added with](lost_ports_rows_get_later_default.md),
which reads as NULL for one that the table was made or rewritten with.

**Fix.** Nothing is loaded if a table has another owner column or home, or if one that is not recognised has more columns than in the backup (`misfit`). What the lost rows had there cannot be known.

**Test.** `tests/defects/placement/table_matched_by_name_is_loaded_wrongly.py`.

**Cost.** The rows of such a table must be loaded by hand, as the refusal says.
