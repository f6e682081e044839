# Rows that were written with a change of a role overtook the transactions before them

**How it showed.** A port that was cut off from its holder moved a row off a UNIQUE value, and then ran `CREATE ROLE ...; INSERT ...` with
that value. It was lost. After `retire` the heir had both rows with the same value. `retire` only said that the copy might be incomplete.

**Cause.** A change carries the rows of its transaction. One that is fenced is given up if a holder lacks the stream before it, but a
change of roles has no fence, and went ahead ([lost_sites_migration_empties_table](lost_sites_migration_empties_table.md)).

**Fix.** A transaction that changes the catalog and also writes any row is fenced (`fence_change` in `executor/src/run.rs`).

**Test.** `tests/defects/schema/rows_beside_role_change_overtake_stream.py`.

**Cost.** Such a transaction needs every site, like DDL, even if a savepoint has undone its rows. While a site is away, send a REVOKE
apart from the row that records it.
