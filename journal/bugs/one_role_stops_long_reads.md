# A role with no rights stopped a node's long reads

**How it showed.** It ran endless loops on twelve connections, and another role's query of a tenth of a second timed out.

**Cause.** The threads for long reads went to whoever came first.

**Fix.** A role gets all but one of them (`front/src/shared.rs`). Two roles together can still take them all, as [three can for writes](three_roles_keep_long_writes_waiting.md).

**Test.** `a_role_that_computes_for_ever_leaves_a_thread_for_the_long_reads_of_others` in `crates/tidemark/tests/sessions/privileges.rs`.
`endless_reads_leave_threads_for_large_writes` needs all the threads taken, so its four loops now come from two roles. What it checks is unchanged.

**Cost.** A role other than the first administrator runs one long read fewer at once on each node.
