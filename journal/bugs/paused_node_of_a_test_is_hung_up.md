# A test's paused node was ended by SIGHUP

**How it showed.** In one of about 45 runs of `a_frozen_site_that_was_retired_as_lost_stops_when_it_wakes`, the node ended by a signal.

**Cause.** The node was in the process group of the tests. When such a group is orphaned while it has a paused member, the kernel hangs up all of it. That happens if the shell that started the tests exits.
If their parent is the machine's first process, the group counts as orphaned all along, and the exit of any member whose own parent has gone can do it.

**Fix.** The two tests that pause a node of their own, that one and `a_paused_node_says_so_and_another_names_it_as_silent`, start it in a group of its own. The test is its parent, so that group is not orphaned while the test runs.
Nodes from `up` have [sessions of their own](paused_node_dies_after_start.md). Each script of `tests/defects` runs in the group that `timeout` makes, whose parent outlives it.

**Test.** By hand: the tests' parent was made to exit just as a node was paused.

**Cost.** Ctrl-C does not reach the nodes of those tests, or of the other test of stalls.
