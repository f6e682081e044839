# A few rare statements fail otherwise than in PostgreSQL (open)

**How it shows.** Random programs were compared with PostgreSQL 15 (P92, P93). None of these gives a wrong row, or breaks a valid constraint.

**What is fixed.**

- A transaction's second update of a row that breaks a `NOT VALID` foreign key gets `23503` (`key_changes` in `crates/sql/src/run/references.rs`).
- A foreign key depends on the oldest of equal unique indexes. Dropping that gets `2BP01`, or with CASCADE drops the key (`Table::referenced_index`).
- Assigning a field of a record that has no row gets `55000` (`field_check`). If it has a row of another shape, that gets `0A000`, as a read does.
- A change of type drops `DEFAULT NULL::old_type`, which PostgreSQL does not store.
- A `numeric` that only PostgreSQL can hold gets `0A000`. So does such a date or timestamp that is read from text, or comes from adding days to a `date`.

**What is left, and what was tried.**

- The second check of a `NOT VALID` key is not made if the transaction has made or rewritten the table. Counting a rewrite was tried: an UPDATE after dropping a primary key then failed,
  since we rewrite the table for that and PostgreSQL does not.
- A UNIQUE constraint that equals the primary key can be dropped under a foreign key. The rule of the oldest cannot be used here: the catalog says neither which came first, nor whether the key named its columns.
  A wrong guess would have CASCADE drop a key that PostgreSQL keeps.
- A field of a record with no row fails only where it is evaluated. PostgreSQL fails wherever it is named, but only until the connection has planned that expression once. This was not tried.
- `make_date`, `to_date` and arithmetic on timestamps get `22008` past our last day. They fail in the calendar library, each by its own path. Only the paths above were changed.

**Tests.** For the fixes, the ends of `foreign_keys.slt`, `functions.slt`, `alter_column.slt` and `tidemark/refused.slt` in `tests/sql`. For the rest, `tests/defects/sql/rare_errors_differ.py`, which is expected to fail. Its answers are PostgreSQL's.

**Cost.** An UPDATE of a table with a `NOT VALID` key looks each row up among its transaction's writes. No format has changed.
