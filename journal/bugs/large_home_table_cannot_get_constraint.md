# The same at a cluster of one site

**Found by** an independent test of limits. It is [the same bug](check_on_large_home_table_always_fails.md), with the same fix.

**Test.** `tests/defects/limits/large_home_table_cannot_get_constraint.py`.
