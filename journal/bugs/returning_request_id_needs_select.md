# `RETURNING tidemark.request_id(...)` needed SELECT

**Found by** an independent test of bookings.

**How it showed.** A role that may only insert was refused the manual's form.

**Cause.** Any RETURNING demanded SELECT on the table.

**Fix.** It does so only if it reads a column of the written row, as in PostgreSQL.

**Siblings.** UPDATE and DELETE share the code. `*`, the whole row, `_version` and a column in a subquery still need the right.

**Cost.** None.

**Test.** The script of this name, and `returning_shows_rows_without_select`.
