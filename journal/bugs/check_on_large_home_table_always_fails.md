# A large, busy table of one site could never get a constraint

**Found by** two independent tests, of large tables and of limits.

**How it showed.** Beside ten writes a second, a CHECK, a NOT NULL or a foreign key on a home table of 4 million rows always got `57014`.

**Cause.** Where one site writes all the rows, the statement scanned them in its own transaction. Every write spoilt that run, and it was too long to be given the site.

**Fix.** A transaction reads about 60,000 rows for all its proofs. Beyond that, from format 13 on, it asks for a validation, as for a table of several sites (`sql/src/ddl/stepwise.rs`).
[The design](../work-that-grows-with-the-data.md) says how that covers foreign keys, functions, and rows that the transaction itself mends.

**Siblings.** A domain's new constraint, VALIDATE CONSTRAINT and a primary key take the same way. These also read the whole table, and no longer do: a new column with a CHECK or a key, a
constraint after one write to a table of several sites, and the `0A000` for a foreign key on such a table, which came as `57014` after 31 to 46 s. A row that `ON CONFLICT` does not insert no longer fails a validation.

**Cost.** Such a statement takes two more changes of the schema, and a foreign key four. It yields to load, so it is slower than the scan was on a quiet table. While a key is added, a parent with children cannot be deleted (`55000`).

**Left.** One scan remains where the rule rests on what only its transaction knows, or on a function that is not pure. The manual lists those, each with a way round.

**Test.** `tests/defects/limits/check_on_large_home_table_always_fails.py`, and `crates/sql/tests/engine/stepwise.rs` for the siblings and for writes in between.
