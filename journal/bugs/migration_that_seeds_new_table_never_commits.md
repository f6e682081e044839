# A migration that seeded a new table and then changed an old one never committed

**Found by** an independent test of the fixes to constraints and indexes. It came with those, and was never released.

**How it showed.** A block made a table with a `serial` key, inserted a row, and then indexed a text column of another table, or added a constraint to a large one.
Alone in the cluster it got `40001` at every try. Beside ten inserts a second, so did a block that added a column, filled it and made an index.

**Cause.** A validation is committed apart, and takes its id from the catalog's one counter. When the block runs again after the verdicts, its new sequence
or type has a later id. An answer's digest covers that id, so the INSERT's answer no longer held.

**Fix.** A plain `CREATE INDEX` [waits for no validation](create_index_succeeds_over_row_that_it_cannot_hold.md) again. A transaction that has drawn an id and written a sequence
or a type proves a constraint on one site's table by one scan, as in `d35c3701`.

**Left.** A constraint on a table of several sites needs a validation, so there such a block still gets `40001`, as in `d35c3701`. The cure is a second counter for validations' ids.
Leaving the ids out of the digest would make two releases disagree on it during an upgrade.

**Cost.** Such a block can get `57014` on a large table that others write.

**Tests.** `migration_that_seeds_new_table_never_commits.py`, `migration_that_fills_and_indexes_loses_to_inserts.py` and
`migration_with_many_text_indexes_is_refused_beside_writer.py` in `tests/defects/sql`.
