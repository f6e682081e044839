# A function in FROM wrote although its WHERE was false

**How it showed.** `SELECT * FROM charge(7) WHERE NOT EXISTS (...)` charged again, and returned no row.

**Cause.** Only a table's scan tested the terms that read no row first. Any other source ran, and the terms were tested on its
rows.

**Fix.** Every query and every input of a join has such a guard, from WHERE, ON and HAVING (`take_guard` in `compile/terms.rs`).

**Test.** `tests/sql/evaluation.slt`.

**Cost.** None known.
