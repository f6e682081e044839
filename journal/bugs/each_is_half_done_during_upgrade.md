# `each` was half done during an upgrade

**Found by** an independent test of recent fixes.

**How it showed.** A site of the earlier release committed its part, and an upgraded one answered `0A000`. `--resume` could never finish the run.

**Cause.** Each node judges a statement for itself, and the tool took it that all judge alike.

**Fix.** The tool first sends each part to every node of its site in a READ ONLY block, and stops at any `0A000`. A node judges the statement, and then
refuses to write. A first try had no effect, since the executor gave `25006` by the statement's first word, before the verdict. A rehearsal with
ROLLBACK would do the work twice, and draw from sequences. A site that gives no verdict [needed more](each_is_refused_when_resumed_after_upgrade.md).

**Cost.** One more connection to each node, and up to 5 s if a node is silent.

**Test.** `tests/defects/tools/each_is_half_done_during_upgrade.py`. CI has no earlier program, so there a search path makes the verdicts differ.
