# A refresh under `'own'` stored one port's total for every reader

**Found by** an independent test of materialized views.

**How it showed.** After such a refresh, a reader under `'all'` counted 2 of 5 bookings.

**Cause.** The view's query ran under the session's scope.

**Fix.** A refresh runs under `'all'`, as a CHECK does.

**Siblings.** `CREATE MATERIALIZED VIEW`, which refreshes, and the numbers of counters.

**Cost.** A refresh gets `55T03` if the site lacks rows that its query could match. A view of one port's rows must name that port.

**Test.** `tests/defects/sql/refresh_under_own_scope_stores_part_for_all.py` fails without the fix.
