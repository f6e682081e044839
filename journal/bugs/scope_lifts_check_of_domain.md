# A narrow scope got a value past a domain's CHECK

**Found by** an independent test of scopes and domains.

**How it showed.** Under `'own'`, the check's function saw no other port's embargo, and the row was stored.

**Cause.** A domain's checks are compiled into the value's expression, which runs under the session's scope.

**Fix.** A check that calls a user's function is wrapped in `Expr::Unscoped`, which runs it as a table's CHECK is run. That holds wherever the domain is checked.

**Siblings.** Such a check also saw the approximate numbers of counters.

**Cost.** It gets `55T03` at a site that lacks the rows that it reads, as a table's CHECK does.

**Test.** `tests/defects/sql/scope_lifts_check_of_domain.py` fails without the fix.
