# After a migration, a repeat and another request can be taken for each other

**Still open.** Nothing takes effect twice under one id, but a client that believes the answer may book again under a new id, or not at all.

**How it shows.** asyncpg repeats a call after its column has gone from `integer` to `numeric`, and gets `55T06`. After a rename, the same
statement with *other* parameters or COPY data under a used id gets `55T05`, and a true repeat gets `55T05` instead of the first answer.

**Cause.** An id's record has digests of the values and of their bytes, and asyncpg encodes a value by the type that it is told. A statement
that fails at Parse or at the start of COPY has sent no values, so only its text can be compared.

**What was tried.** [repeat_after_migration_is_refused](repeat_after_migration_is_refused.md) cured the case of equal bytes, and left these.
The rest was not tried. The first case needs a comparison of values across types. For the others the node would have to let a statement that
does not compile pass Parse and Describe, to see its values. Until then, settle unknown outcomes before a migration.

**Test.** `tests/defects/sessions/repeat_is_misjudged_after_migration.py`, which is expected to fail.
