# An UPDATE under a writing WITH failed on duplicates that it would have cleared

**How it showed.** `WITH gone AS (DELETE ...) UPDATE queue SET place = place + 1` got `23505`. docs/sql.md says that an UPDATE is checked when all its rows have changed, and PostgreSQL 15 ran it, since it met the rows in another order.

**Cause.** The parts of such a statement go row by row, so that each can skip what another has written, and every row was checked as it was written.

**Fix.** A part that calls no function checks UNIQUE at its end. A row whose new primary key is still taken leaves its old one at once, and arrives at the end (`Postponed` in `crates/sql/src/run/write.rs`).

**Test.** The table `queue` in `tests/sql/with.slt`. 1,500 random statements also agreed with PostgreSQL under `DEFERRABLE` constraints, which it checks at the statement's end.

**Cost.** Such an UPDATE holds its new index entries in memory until it ends, as a plain one does.
