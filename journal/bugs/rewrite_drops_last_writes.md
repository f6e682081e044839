# A rewritten table loses a lost port's last writes, and their ids are confirmed

Class: wrong

**Found by:** an independent test of the fix for `retire_leaves_out_saved_writes_of_cut_off_port`, which had caused it.

**How it showed:** `retire --backup URL` was killed during the gathering, and the heir changed a column's type under `tidemark.use_unaccepted_rows`. The next run said
"Loaded 1 writes" and succeeded. The row was missing, but its request's repeat got the first answer.

**Cause:** a rewrite gives the table a new id. `tidemark.restore_writes` passed over a key with the old one, and the command could not tell.

**Fix:** it fails with `42P01`. Each batch has one table's rows, so the command goes on with the others, and leaves the ids that wrote to that part in doubt. At the end it
says how many rows are left, and accepts nothing, as for a dropped table without a copy. The rows cannot be converted: the rewrite's `USING` is not kept.

**Cost:** a table that was dropped on purpose also needs a last run without `--backup`. Tables that share a layout share the doubt, so a repeat may get `55T07` although its rows are there.

**Test:** `rewrite_drops_last_writes.py`.
