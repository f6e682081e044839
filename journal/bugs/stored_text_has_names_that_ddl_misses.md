# DDL missed some names in views, defaults and CHECKs

**How it showed.** A function with a name of over 63 bytes, or one spelled with UESCAPE, could be dropped under a default that
calls it. `'{t}'::regclass[]` and `'f'::regproc` did not follow a rename or stop a DROP. `nextval('s'::text)` did follow one,
where PostgreSQL looks the name up at each call. With a table of one's own called `pg_class`, SELECT meant the system table and
DELETE the other.

**Cause.** The quick test for a name in a text went by whole words. Only a lone `regclass` is bound. A sequence's name was bound
whenever it folded to a constant.

**Fix.** The test passes such texts on to the compiler, and only a literal binds a sequence. The other literals, and the names of
system tables, are refused, except in a restore.

**Test.** The ends of `tests/sql/stored_texts.slt` and `tests/sql/tidemark/stored_texts.slt`.

**Cost.** Those refusals.
