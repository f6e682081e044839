# A row that had moved to a group was there twice after its port was lost

**How it showed.** In a table whose owner is outside its primary key, a port gave a row to one of its groups, and was then lost. `retire --backup --accept` loaded the row as the port's again, and exited 0.
`WHERE id = 1` then found two rows. A copy of the port's rows that was older than the group's did the same.

**Cause.** Such a key is unique only because its ids are generated. Rows of two ages were put together, and nothing compared their ids.

**Fix.** Before it accepts incomplete rows of such a table, `retire` looks up their ids among all other owners' rows (`retire/moved_rows.rs`). It names those that are there twice, and accepts nothing until they are deleted.
It does not delete them itself, since that could cascade to rows that belong to the newer one.

**Test.** `tests/defects/placement/moved_row_returns_under_old_owner.py`, with a backup. The older copy takes the same path. It was tried by hand, with the holder cut off, before and after the fix.

**Cost.** `--accept` now logs in at the heir to read the schema. For such a table it takes one query to each owner for each 1,000 incomplete rows.
Read-only transactions can see both rows until one is deleted. A row that moves on between two other owners during the check can be missed.
