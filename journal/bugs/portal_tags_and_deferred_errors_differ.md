# Portals in parts and deferred keys differ a little from PostgreSQL (open)

**How it shows.** Random sessions were compared with PostgreSQL 15 (P92, P96). No valid key was left with an orphan.

- When a write with RETURNING is fetched in parts, its tag counts all its rows. PostgreSQL counts only the last part.
- A `FOR UPDATE` portal shows a row that its transaction has changed since the first part, as it was. PostgreSQL skips it.
- A deferred key that a wider parent column shows to be broken fails at COMMIT, and not at that statement. With `SET DEFAULT` [it now fails at once](set_default_check_is_deferred.md).
- TRUNCATE of a child gets `55006` while a check for a changed parent is pending. PostgreSQL allows it.

**Cause.** A portal computes all its rows, and its tag, when it is first executed. The others were not traced.

**What was tried.** No fix yet.

**Test.** `tests/defects/sessions/portal_tags_and_deferred_errors_differ.py`, which is expected to fail. It says OK on PostgreSQL.
