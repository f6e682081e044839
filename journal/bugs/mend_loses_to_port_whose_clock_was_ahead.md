# A mend loses to a lost port whose clock was ahead

Class: loss

**Found by:** reading [the fix for mends](last_writes_undo_mend.md).

**How it showed:** B restarted alone with its clock a minute ahead, saved a write and was lost. The script first showed another bug: the write was not loaded at all. The first run had had no `--backup`,
so the copy was taken for open, although it was closed for being behind another.

**Cause:** a mend was known by being after the port's write in the serial order. And only a copy that was closed for the backup's sake counted as closed.

**Fix:** any survivor's write after the last step of the gathering is a mend. That tick is from the survivors' own clocks. Any copy that can be continued counts as closed.

**Cost:** none. The command still waits until the survivors have saved as far as the port.

**Test:** `mend_loses_to_port_whose_clock_was_ahead.py`.
