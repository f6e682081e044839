# `upgrade` said that sound rows break a CHECK that goes by the time zone

**Found by.** An independent test of the latest fixes.

**How it showed.** It told the operator to change or delete rows that obey their CHECK in the zone of their writer.

**Cause.** `breaches` tried each CHECK in the command's own session, which is in UTC.

**Fix.** A failure does not count if the zone was used on the way to it, as when a backup is loaded. A CHECK that reads a setting is not tried.

**Siblings.** Domains. `retire` and `restore --accept` share that code, and would have accepted nothing.

**Cost.** A row that truly breaks such a CHECK is not named.

**Test.** `tests/defects/sql/upgrade_tells_to_delete_rows_that_obey_their_check.py`.
