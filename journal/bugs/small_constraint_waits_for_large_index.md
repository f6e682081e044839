# A constraint on one row waited for an unrelated index

**Found by** an independent test of large tables.

**How it showed.** After `CREATE INDEX` on a large table, a CHECK or a UNIQUE on any other did not return until that index was built.

**Cause.** The builder listed its work once, and stayed with one part to its end.

**Fix.** A part has a turn of half a second. Then the work is listed again, and each validation has a turn before the next index does.

**Siblings.** A small validation also waited behind a large one. A small index still waits behind a large one, but no statement waits for it. Turns among indexes would let each of a site's nodes build another, at three times the load that is meant.

**Cost.** An index gets half of the time beside one large validation.

**Test.** `tests/defects/limits/small_constraint_waits_for_large_index.py`.
