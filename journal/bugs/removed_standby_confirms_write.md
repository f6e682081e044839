# A write under `await_standby` succeeded because its standby was removed

**How it showed.** In the first thousand seeds whose clients asked for the standby: seed 841, "has waited for the standby, which lacks" its row.

**Cause.** When a site is removed, the answers that wait for it stop waiting, and do not name it as absent. That is right for a change of the schema.
But it told a client that its write was safe at two sites when only one had it. The removal must come within half a second of the standby's last answer.

**Fix.** Such a write gets `40003`.

**Test.** `a_write_is_not_confirmed_by_the_removal_of_the_standby_that_it_waits_for`, and the check in `simulator/src/check/standby.rs`.
The check was seen to fail without the fix. The script was run only with it.
