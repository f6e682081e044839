# Seven known issues become stated limits

**The problem.** At `d723344f` the README listed 17 known issues, which took half its words. Seven gave no wrong row, and their
entries showed that each cure was impossible or worse than the disease. They hid the real bugs from a reader. Their tests were
weak too: an expected failure passes on any `DEFECT`, so `lost_port_raises_numbers` would have passed if the row had vanished.

| option | what it costs |
| --- | --- |
| Fix them | Each entry has the attempts. A strict 2 s made only 4 of 30 tables. Keeping a lost port's numbers left silent gaps in feeds. Stopping others' runs let one role do the harm of two. |
| Keep them as bugs | The promises stay false, and nothing checks the rows. |
| State them as limits | Nine promises get narrower: P8, P22, P29, P30, P50, P64, P92, P96 and P109. The four main ones are untouched. |

We chose the last. That has since been withdrawn: each is fixed, or a known issue again. The manual stated each. Nothing in the program changed, so none is fixed.

## The tests

Each script stages what it staged before, with the same load and timing. It still fails, or says `NOT STAGED`, if the limit does
not show, so the manual cannot go out of date unseen. None of the old ones checked that the rows were right.

| script | what it now demands |
| --- | --- |
| [lost_port_raises_numbers](bugs/lost_port_raises_numbers.md) | The jump is exactly 2^34, and later steps are of one. The row and its feed are whole. Earlier versions match nothing, and an earlier `seq` gets `55T04`. |
| [waits_outlast_two_seconds](bugs/waits_outlast_two_seconds.md) | Every row, index and table is at both sites just if it was acknowledged. A timeout ends each kind of wait. |
| [several_roles_keep_large_statements_waiting](bugs/several_roles_keep_large_statements_waiting.md) | The only error is `57014`, and it changes none of the 20,000 rows. Small statements go on, and DROP ROLE ends the wait. |
| [planned_constants_do_not_fail](bugs/planned_constants_do_not_fail.md) | Each query gives no rows, and `22012` once a row reaches the division. |
| [cursor_and_record_errors_differ](bugs/cursor_and_record_errors_differ.md) | Each case has exactly its rows or its error, and a rollback leaves the table as it was. |
| [wrong_passwords_lock_out_user](bugs/wrong_passwords_lock_out_user.md) | No guess gets in. An open connection and another user's login go on, and the user logs in afterwards. |
| [lying_node_stops_other_sites](bugs/lying_node_stops_other_sites.md) | The node starts again with every row and role, and its next write reaches the holder. |

Three scripts in the simulator's `long_waits.rs` were expected to panic for the same limit on waits. They now demand that the wait
is long, that it ends, that the whole history is right, and that a timeout of 2 s ends it within 2.5 s.

**A wrong guess.** We expected those three to pass once they ran to the end. The simulator's own check of punctuality failed them,
at 8.7, 13.0 and 25.8 s, because it allows a long wait only while the queue ahead makes progress. The old scripts had stopped
before that check could speak. Widening it for all runs would blind the seeds to a wait that is new. So only these scripts set
`Mix::staged_wait`. Those three waits are now [fixed](bugs/waits_outlast_two_seconds.md), that excuse is gone, and P50 has its old words.
