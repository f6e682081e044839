# An awaited write was forwarded although its referral was not at the standby

**Found by** an independent test of recovery.

**How it showed.** The port was lost, and the repeat at its heir chose another owner.

**Cause.** The referral waited for the standby, but nobody looked whether that had answered.

**Fix.** The attempt then ends with `40003`, before any row is written.

**Siblings.** A withdrawal, and the records of a sell-out at the owners and at its port, were not looked at either.

**Cost.** A forwarded write under an id and `await_standby` needs its port's standby too, if the port has one.

**Test.** The script of this name, and `repeat_is_stopped_wherever_its_first_attempt_went`.
