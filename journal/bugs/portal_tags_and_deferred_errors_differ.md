# Portals in parts and deferred keys differed a little from PostgreSQL

**How it showed.** Random sessions were compared with PostgreSQL 15 (P92, P96). No valid key was left with an orphan.

- When a write with RETURNING was fetched in parts, its tag counted all its rows. PostgreSQL counts only the last part.
- A deferred key that a wider parent column shows to be broken failed at COMMIT, and not at that statement. So did [one with `SET DEFAULT`](set_default_check_is_deferred.md).
- While a check for a changed parent was pending, DDL on the child got `55006`, and DDL on the parent went through. In PostgreSQL it is the other way round.
- A `FOR UPDATE` portal showed a row that PostgreSQL skips. That was [fixed later](locking_cursor_shows_changed_row.md).

**Cause.** A portal kept the tag of its whole answer. A deferred check knew only its child, and a change of type that rewrites no row did not look for such checks.

**Fix.** The tag counts the last part, and a write's portal that is executed after its end gets `0A000`. A deferred check notes which table was written, and DDL on that one gets `55006`.
Other DDL on its child, a rename of either table that it has noted, and any change of the parent key's type get `0A000`.

**Test.** `tests/defects/sessions/portal_tags_and_deferred_errors_differ.py`.

**Cost.** Such DDL needs `SET CONSTRAINTS ALL IMMEDIATE` first, but only if a row had no parent when it was checked. Deferred checks are never stored, so no format changes.
