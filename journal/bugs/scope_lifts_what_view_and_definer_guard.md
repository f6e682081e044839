# A scope lifted what a view and a definer function guard

**Found by** an independent test of the clients.

**How it showed.** After `SET tidemark.scope = 'own'`, a terminal saw a booking that another port's embargo hides, and made another.

**Cause.** Both run under the caller's scope, so `NOT EXISTS` missed that port's rows.

**Fix.** A session that has chosen another scope than its role's or the cluster's sends that one along too. Where the role borrows rights, a statement gets `42501` if the two would differ in the owners that it reads. A view that can only show less by reading less is exempt, so reports go on working.

**Rejected.** Running these under `'all'` would refuse every application that has the scope `'own'` by design. Using the role's scope in silence would break the promise that they run under the caller's.

**Cost.** Such a role needs `ALTER ROLE` where it used SET or the connection string. The test of a view is cautious, and covers the whole statement.

**Test.** `tests/defects/security/scope_lifts_what_view_and_definer_guard.py`.
