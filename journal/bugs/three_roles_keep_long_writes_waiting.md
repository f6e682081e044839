# Three roles together keep others' long writes waiting

**Still open.** It costs time, and only writes that compute for more than a few milliseconds.

**How it shows.** Three terminals each run an endless loop that names a function which writes. A fourth terminal's update of 5,000 rows gets `57014`. Roles in
`tidemark_writer` still have a place. By the same rule, three of those can take all four.

**Cause.** [Places are shared among roles](till_stops_long_writes.md), but a run is never taken off its place, and may keep it for 30 s or its own `statement_timeout`.

**Why it stays.** Any fixed share yields to enough roles. The cure is to cancel the oldest run when another role waits, and to run it again later. Honest long writes
would then lose their work to each other, and might never end. That was not tried. `ALTER ROLE ... SET statement_timeout` shortens each wait, and DROP ROLE ends it.

**Test.** `tests/defects/security/three_roles_keep_long_writes_waiting.py`, which is expected to fail.
