# One writer took all the writers' memory

**How it showed.** A role with one INSERT grant held idle cursors until the administrator's 200 KB statement lost its connection.

**Cause.** All roles that may write drew on one pool, with no share for each.

**Fix.** Roles that write only through grants have a pool of their own. In each pool a role may hold at most eight times what it leaves free
(`base/src/memory.rs`), so one role leaves a ninth to the rest.

**Test.** `a_role_that_hoards_answers_leaves_memory_for_other_writers` in `crates/tidemark/tests/sessions/privileges.rs`.
`one_user_cannot_fill_a_pool_however_many_reservations_it_has` tests the rule.

**Cost.** With all three pools full, clients hold 3.4 times the limit for one role, where it was twice. Nothing is taken until it is used.
