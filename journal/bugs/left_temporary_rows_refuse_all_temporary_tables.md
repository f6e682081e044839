# A large temporary table that a session had left kept all others from making one

**Found by** an independent test of large tables.

**How it showed.** After a session had left 620,000 rows, each `CREATE TEMP TABLE` at the site waited for seconds and got `57014`.

**Cause.** The claim of a new room swept the old ones, by a budget that counted only keys. It also read every lease, so it lost to each renewal and swept nothing.

**Fix.** A claim deletes at most a mebibyte, and only of the room that it gives up. A background task finds the rest on a snapshot, and deletes it by key, so it conflicts with no session.

**Siblings.** The rooms of a node that has died.

**Cost.** A large table's rows stay for some seconds longer. Each node looks every 2 to 8 s, with one short read for each room.

**Test.** `tests/defects/limits/left_temporary_rows_refuse_all_temporary_tables.py` fails without the fix. `left_temporary_rows_are_swept.py` beside it counts the rows that a site still holds.
