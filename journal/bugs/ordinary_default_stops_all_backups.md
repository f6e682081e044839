# An ordinary default or name stopped all backups

**How it showed.** After `SET DEFAULT now() AT TIME ZONE 'utc'`, or with a column `system_user` or a table `pg_settings`, `backup`
failed every time.

**Cause.** CREATE TABLE needs brackets around some defaults that ALTER TABLE takes bare. Names were quoted by PostgreSQL 15's list
of keywords, and our parser has more. Tables of `public` were read without their schema.

**Fix.** A default gets brackets unless CREATE TABLE reads it back whole without them. The parser's newer keywords are quoted.
Rows are read and loaded by names with their schema.

**Test.** `tests/defects/backups/ordinary_default_stops_all_backups.py`; `every_word_that_the_parser_reserves_anywhere_is_quoted`
in `crates/sql/src/syntax/keywords.rs`.

**Cost.** Such a default shows with brackets after a restore. The catalogs' definitions quote 13 words that PostgreSQL 15 leaves
bare.
