# Forked copies keep out saved writes

Class: loss

**Found by:** the fix of [the plain case](retire_leaves_out_saved_writes_of_cut_off_port.md), which left it.

**How it showed:** B saves a write that no holder gets, goes back to an old disk, sends one holder another history, and is lost. `retire --backup URL` keeps the longer copy without that write, and calls it incomplete.

**Cause:** a copy beside a fork has no cut, since nothing says which history the backup has.

**Tried:** continuing it like any other loads that write. But with the other history in the backup, it also loaded that one's write on top of the kept copy. So that was taken out.
The command would have to show that the backup has the kept copy's last update, with no break after it. That position is known only after the gathering, and the backup is read before. This is not built.

**Fix:** a refusal. Two histories have no right merge, so `--accept` stops wherever an incomplete copy cannot be continued. It prints a `restore --table` for each such table, which now
works while the rows are unaccepted. The operator then has both, and goes on with `--give-up-saved-writes`.

**Test:** `tests/defects/backups/forked_copies_keep_out_saved_writes.py`. It used to demand the row from one run. It now demands the refusal, closed rows, and the same rows after the printed command.
