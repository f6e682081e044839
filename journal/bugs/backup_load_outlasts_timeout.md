# `retire --backup` outlasted its `--timeout`

**How it showed.** The heir was paused while it was given the backup's request ids. With `--timeout 25`, the command was still running after 50 s, and had said nothing. The lost port's rows were sealed meanwhile.

**Cause.** The load was a blocking task of the runtime, which waits for those before the program ends.

**Fix.** It has a thread of its own, and ends with the program. A later run goes on with it, as after a kill.

**Test.** `tests/defects/placement/backup_load_outlasts_timeout.py`.

**Cost.** None.
