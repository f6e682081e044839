# A few rare statements failed otherwise than in PostgreSQL

**How it showed.** Random programs were compared with PostgreSQL 15 (P92, P93). Some statements succeeded where it fails, or failed without `0A000` where it succeeds. None gave a wrong row, or broke a valid constraint.

**Causes and fixes.** Where PostgreSQL's answer depends on something that we do not record, the statement gets `0A000`.

- **A `NOT VALID` foreign key** excused a row for good, where PostgreSQL does only until a transaction has written it. Its next update now gets `23503` (`key_changes` in `crates/sql/src/run/references.rs`).
  A rewrite of the table counts there, and we do not rewrite for the same changes. So after a rewrite or a change of type, an update of such a row gets `0A000`.
  Dropping a primary key is known to write no row in PostgreSQL, so it does not count, unless the transaction had written the table before.
- **A foreign key outlived its unique index** if an equal one was left. It now depends on the oldest, and dropping that gets `2BP01`, or with CASCADE drops the key (`Table::referenced_indexes`). A primary key that came with its table is the oldest.
  If one was added after an equal UNIQUE, all depends on whether the foreign key named its columns. The catalog does not say, so dropping either gets `0A000`.
- **A field of a record with no row** could be assigned, which now gets `55000` (`field_check`). It could also be named where it was not evaluated. PostgreSQL fails on that, but only until the connection has planned the expression once.
  So an expression or a statement that ends without having read it gets `0A000`, as it does if the record has a row of another shape.
- **A change of type** failed on `DEFAULT NULL::old_type`, which PostgreSQL does not store. It now drops that.
- **A `numeric`, a date or a timestamp** that only PostgreSQL can hold got an error for its range. It now gets `0A000`, whether it is read, made from fields, or computed.

**Tests.** `tests/defects/sql/rare_errors_differ.py`, which PostgreSQL 15 passes, and the ends of `foreign_keys.slt`, `functions.slt`, `alter_column.slt` and `tidemark/refused.slt` in `tests/sql`.

**Cost.** An UPDATE of a table with a `NOT VALID` key looks each row up among its transaction's writes. An expression that names a record's field tests that record once more.
`IF has_row AND r.a = 1` is refused while `r` has never been assigned, as it fails on a new connection to PostgreSQL. No format has changed.

**Review.** It [refused a field that the record did have](field_of_other_shape_is_refused.md).
