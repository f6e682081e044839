# A node that was paused as it started died without a word

**How it showed.** A node that was paused while `fault start` waited for it was dead afterwards, though the command said "started".

**Cause.** It had a process group of its own, but not a session. When the command exited, that group was orphaned with a stopped member, and the kernel sent it SIGHUP.

**Fix.** A node or guard that a command starts makes its own session first of all, and the command waits for that (`detach_if_child` in `tidemark/src/local/nodes.rs`).

**Test.** `tests/defects/reads/paused_node_dies_after_start.py`.

**Cost.** Nodes are started a few milliseconds apart.
