# `import` marked a broken foreign key valid

**How it showed.** A dump from which a parent had been taken out went in, and its key was called valid.

**Cause.** Keys were taken on trust, since a site can prove one only with copies of all the parents.

**Fix.** The first pass looks for each child's values among the parents', by hashes of their text (`import/references.rs`). PostgreSQL itself writes a parent as `1.0` and its child as `1.00`, so the padding of `numeric` and `char` is ignored.
Other values that are equal but spelt differently, such as two intervals, are refused before any change. We first left those to the sites, but they prove no key on a table that several write, so the import failed at its very end.

An independent check then got a valid key with an orphan: both sides said `1.25`, and the child's column rounded it. A key's value that its column would round is now refused, and floats are compared as stored.

The trial of the schema also logged in through a driver that would have given its password to a captured node. It now uses the client of `load`.

**Test.** `tests/defects/tools/import_marks_broken_foreign_key_valid.py`.
