# An UPDATE of a published table with no key ended the slot

**Found by.** An independent test of replication.

**How it showed.** Any writer of such a table could force a whole new copy.

**Cause.** Only the sender noticed.

**Fix.** The write gets `55000`, as in PostgreSQL.

**Siblings.** `DELETE`, `MERGE`, `ON CONFLICT`, foreign keys' actions, and writes in a transaction that adds or drops a later key. An update that only respells a key gets `0A000`.

**Cost.** An update or a delete of a table with no key reads the publications.

**Test.** `tests/defects/consumers/keyless_update_ends_slot_for_good.py`, and `crates/tidemark/tests/tools/replication/migrations.rs`.
