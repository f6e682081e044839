# A sequence could be owned from another schema

**Found by** an independent test of clients.

**How it showed.** PostgreSQL refused the `OWNED BY` in the dump.

**Cause.** The schemas were not compared. An earlier fix had closed only the way by `SET SCHEMA`.

**Fix.** It gets `55000`, except in a restore, so that older backups open whole. A dump leaves such an owner out. A backup of `d253b174` with such a sequence was restored and dumped once, outside the tests.

**Cost.** A statement that used to pass is refused, as in PostgreSQL.

**Test.** `tests/defects/tools/sequence_owned_across_schemas_spoils_dump.py`, which fails without the fix.
