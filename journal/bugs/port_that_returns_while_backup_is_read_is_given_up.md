# A port that came back while the backup was read was given up

**Found by** an independent test of retirements.

**How it showed.** The port sold again, every site heard it, and the command then removed it with those sales.

**Cause.** The command watched once, before it read the backup, which may take minutes.

**Fix.** The watch goes on in a thread of its own until the removal, and forgets no sign of life. See [the proof](../proof-before-giving-up.md).

**Siblings.** A port that came back and was gone again before the removal is refused too, since it may have saved more than was read.

**Cost.** None.

**Test.** `tests/defects/recovery/port_that_returns_while_backup_is_read_is_given_up.py`, and `tests/defects/recovery/port_that_may_run_is_given_up_without_consent.py`.
