# A pool's test or a catalog query shifted a request's rollbacks

**How it showed.** A block under an id had `SELECT 1`, two writes, and a ROLLBACK TO that undid the second. Another request under that id ran the `SELECT 1` before its BEGIN, and undid the first write.
It got `55T05`, though the write that it kept had never committed (P75). The true repeat, sent in that shape, got `55T06` (P74). So did one with a catalog query there, and one of a block that had also
[dropped a call](repeat_past_failed_lock_is_disowned.md). Nothing took effect twice.

**Cause.** Such a query counts only if it runs before any BEGIN, so an id has fingerprints [with and without it](catalog_query_makes_repeat_another_request.md). But it named the calls that were rolled back
by their places in the one without. The fingerprint with catalog queries also had a call that the session itself makes at some rollbacks, and lacked the dropped calls.

**Fix.** Each fingerprint has the rollbacks by its own places. The one with catalog queries is made like the one with dropped calls: of all that the client sent, and in the forms that outlast a migration.

**Test.** `tests/defects/sessions/rollback_is_misplaced_by_lookup.py`.

**Cost.** The id and its record have two new fields, in place of one. A block with such a query has up to 51 bytes for each call there. A record of an earlier build is judged as before, for the day that it lasts.
