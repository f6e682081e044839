# A change of the schema commits late behind others that are refused

It looks like another case of [failing_changes_wait_for_each_other](failing_changes_wait_for_each_other.md), which is fixed. It costs only time.

**How it showed.** Seed 803738008 with `--reshape --retire`, at `a5c2d1e2`. T1290, a change of the schema with no timeout, was sent to A at 6.45 s. It committed and was answered after 8.85 s, where the check allows 8 s.

**Cause.** A site prepares one change at a time. Four others at A, each of which also wrote rows, timed out meanwhile, at 10.56, 13.05, 13.28 and 14.80 s. T1290 committed 0.35 s after the last of them.
In that time A had to reseed B, changes of placement kept being begun and undone, and B changed its leader.
A change that is given up puts off the deadlines of those in the queue (`Scheduler::follow_schema`), so T1290 waited on. The check allows no time for rivals that are refused, and is right in that.

**How sure.** The times are from the trace. It does not show the queue or why each rival timed out, so the cause is inferred from the code and from the likeness to the known bug.

**Test.** `simulate --seed 803738008 --reshape --retire`, which fails at that commit. Its script is that of the other case.
