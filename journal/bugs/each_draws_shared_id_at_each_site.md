# `each` drew a shared id at each site

**Found by** an independent test of the clients.

**How it showed.** The two ports' halves of one transfer got different references, from a LATERAL `nextval` or from `currval` in VALUES.

**Cause.** [The earlier fix](each_computes_shared_random_value_at_each_site.md) took any correlated query of an INSERT to serve one new row. But one row that is read can make rows for several owners. Nothing looked at `currval`.

**Fix.** Such a query passes only among the outputs, or if each row goes to the owner that it was read from. `currval` and `lastval` are refused.

**Cost.** A LATERAL query with ties is refused if it reads one owner's rows for another.

**Test.** `tests/defects/tools/each_draws_shared_id_at_each_site.py`.
