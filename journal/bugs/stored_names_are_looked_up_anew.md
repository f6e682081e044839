# A later table or function took over a name in a view, CHECK or default

**How it showed.** A view read a table that was made later, earlier on its search path. A CHECK called a newer function, and
admitted rows that break it.

**Cause.** The text was stored with a search path, one for a whole table, and an argument's default with none.

**Fix.** When a text is stored, schemas are written before its names until it resolves under `public` alone as it did under the
session's path (`pin` in `ddl/texts.rs`). So it depends on no path, in a dump either. A view no longer sees the columns that a
view under it gains. A restore rewrites the texts of an older backup in the same way. Texts in a data folder of an earlier release
keep their stored path, and can still be hidden by a new object, until they are made again.

**Test.** `tests/sql/sessions/search_path.slt`, `tests/sql/stored_texts.slt`, and the random test in
`crates/sql/tests/engine/random_schemas.rs`.

**Cost.** The catalogs show the text with its schemas. A name that is only in `public` is no longer found if the session's path
leaves that out, as in PostgreSQL.
