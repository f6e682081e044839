# A sound log was set aside after an earlier build had added to it

**How it showed.** A site of three went back to a build from before `f2210c8c`, and then forward again. Each node said that its log "does not follow on", and set it aside.
One node at a time, the site healed. With all three at once, it waited for an operator.

**Cause.** Each frame repeats the state of the log before it. That build has the same format number, but leaves out `keeper` and `stopped`, so its first frame did not match.

**Fix.** Those two are taken from the frame, and not compared. The chain of checksums is checked as before.

**Test.** `a_log_is_sound_after_a_program_that_records_no_stop`, in `store/src/log/mod.rs`.

**Cost.** None. Such a node has forgotten its keeper, as it had under the earlier build.
