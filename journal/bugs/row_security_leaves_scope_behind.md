# `row_security` left its scope behind

**Found by** an independent test of the tools.

**How it showed.** After `RESET row_security`, a session kept the scope `'all'` and `tidemark.max_lag = 0`.

**Cause.** Turning it off set both as if the client had.

**Fix.** Both are worked out again whenever one of the three settings is set or reset, unless the client has chosen them.

**Cost.** None.

**Test.** `tests/defects/tools/row_security_leaves_scope_behind.py`.
