# RENAME, DROP COLUMN or ALTER TYPE changed what a view selects

**How it showed.** After one column was renamed, a view's filter passed every row.

**Cause.** A rename replaced words in the view's text that meant something else. The check afterwards compared only the tables
used and the types of the result.

**Fix.** The compiler can write down what each name and literal of a stored text resolves to (`compile/stored.rs`), and DDL
compares that before and after a change (`ddl/texts.rs`). A rename tries one edit after another until the text resolves as it did,
and is refused with `0A000` if none does. DROP COLUMN gets `2BP01`, or cascades, and ALTER TYPE gets `0A000`. Checks and defaults
follow renames in the same way.

**Test.** `tests/sql/stored_texts.slt`, `tests/sql/tidemark/stored_texts.slt`, and the random test against PostgreSQL in
`crates/sql/tests/engine/random_schemas.rs`. At `a4fe59d`, 57 of its 60 rounds fail, and 6 of those on a view's rows.

**Cost.** Some renames that PostgreSQL allows are refused: of a column in `USING` or `NATURAL JOIN`, of one that gives a key in
JSON, or to a name that would hide another. DDL compiles each text that it may bear on at least twice.
