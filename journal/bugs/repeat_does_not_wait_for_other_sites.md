# A repeat under a request id did not wait for other sites

**How it showed.** A repeated `DROP ROLE` was acknowledged with no WARNING while a port lacked it. A repeated write to a table
under `await_holders` was acknowledged before its holders could see it.

**Cause.** An answer waited for other sites only if its own run had written, and a repeat only reads the id's row.

**Fix.** A run notes the position of the request id that it finds. If that is a change of the schema, the answer waits for every
site and names the absent ones, as the first did. Otherwise it waits for the holders of all awaited tables that the site writes
(`Spreading::note_repeat`).

**Test.** `tests/defects/schema/repeat_does_not_wait_for_other_sites.py`.

**Cost.** With `await_holders`, any repeat may wait for a round trip, since nothing says which tables the first try wrote.
