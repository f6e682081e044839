# Two primary keys had one name

**How it showed.** After a table was renamed and another took its name, tools read a wrong key, and ALTER INDEX renamed the wrong
one.

**Cause.** A key that rows are stored by has no index, and so had no entry among its schema's names. Keys and checks did not look
at each other's names either.

**Fix.** Such a key has an entry of its own, and every new constraint's name is checked against all of its table's. A restore sets
`tidemark.restoring`, under which the doubled names of an older backup are admitted.

**Test.** `tests/sql/names.slt`.

**Cost.** A new kind of catalog entry. A table from an earlier release gets its entry when it is next altered.
