# A REVOKE at a port that was cut off was acknowledged, and did nothing

**How it showed.** `REVOKE ... ON ALL TABLES IN SCHEMA`, `ALTER ROLE ALL RESET` and the `IF NOT EXISTS` forms succeeded at a
cut-off port with no WARNING, and had no effect after the heal.

**Cause.** A statement that found nothing to write under the port's older schema counted as a read, and so needed no majority.

**Fix.** Every GRANT and REVOKE, and every `ALTER ROLE` of a setting, now counts as a change (`Schema::may_skip_what_is_missing`).
The `IF NOT EXISTS` forms stay reads. They are right because a table, column or index can no longer be dropped without a fence at
every site.

**Test.** `tests/defects/schema/revoke_at_cut_off_port_does_nothing.py`.

**Cost.** A GRANT or REVOKE that changes nothing now takes a round trip, needs a majority, and is refused outside the
`admin_sites`.
