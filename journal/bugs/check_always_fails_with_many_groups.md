# `check` always failed with a thousand groups

**Found by** an independent test of the operator's tools at large sizes.

**How it showed.** It blamed healthy nodes, and left rows uncompared.

**Cause.** It began the walks of all owners at once, and a node takes 256 questions.

**Fix.** 32 walks run at once, of which 8 may ask the same other site. Those that have yet to begin do not wait for a node that the check has given up.

**Cost.** A check of many groups takes more round trips: about 25 s for a thousand groups of two sites, in a debug build on a busy machine.

**Test.** `tests/defects/limits/check_always_fails_with_many_groups.py`.
