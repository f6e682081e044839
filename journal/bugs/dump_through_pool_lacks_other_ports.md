# Dump through pool lacks other ports

**Found by** an independent test of the tools.

**How it showed.** `pg_dump` through PgBouncer succeeds without the other ports' rows, if an earlier client of the pool has run RESET tidemark.scope.

**Cause.** RESET went through SET, which marks the scope as the client's own choice.

**Fix.** RESET also restores that mark.

**Cost.** None. RESET of `row_security` still leaves the scope and freshness that it set.

**Test.** `tests/defects/tools/dump_through_pool_lacks_other_ports.py`.
