# A start could keep the whole log in memory

**How it showed.** From reading `consensus/src/log_window.rs`, and then in a test: a node with an empty store, whose log was behind
what it knew to be committed, evicted no entry.

**Cause.** Only committed entries may leave memory. The log recorded the latest commit that its node had heard of, and if it did not hold
that entry, none of its own counted as committed.

**Fix.** It also records the latest committed entry that it does hold.

**Test.** `a_log_that_is_behind_what_its_node_knew_to_be_committed_is_not_kept_in_memory`.

**Cost.** About 8 bytes in each record of the log's state, and in each hello.
