# Each Parse ran all of a block's earlier DDL again

**How it showed.** 1,680 statements of a migration took 45 s in the extended protocol, and 0.8 s as simple queries.

**Cause.** A statement must be described under its block's own DDL, which ran on a new scratch snapshot each time.

**Fix.** The transaction keeps that snapshot (`transaction/draft.rs`), so only new DDL runs. It is dropped if one of its calls is rolled back or the
committed schema changes. The block's own snapshot would not do: it lacks the unanswered calls, and a transaction that is sent in one piece has none.

**Cost.** The scratch snapshot counts toward the role's memory. One over 16 MiB is not kept, and such a block is as slow as before.

**Test.** `tests/defects/sessions/parse_runs_all_earlier_ddl_again.py` compares CPU time, and checks the kept schema after rollbacks and failures.
