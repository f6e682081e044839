# Small answers differed from PostgreSQL

**Found by** an independent test of the clients.

**How it showed.** `ON CONFLICT (id) DO NOTHING` needed no `SELECT`. An owned sequence could leave the schema of its table. A finished SHOW or FETCH portal was tagged `SELECT 0`.

**Cause and fix.** Each lacked its case, and has it now.

**Cost.** The first two are refused, as in PostgreSQL.

**Left**, since no row or answer is wrong. `LOCK ... IN ACCESS SHARE MODE`, which does nothing, needs no `SELECT`. `RETURNING 1` needs it. `GRANT USAGE` needs the word `SEQUENCE`. A deferred check passes after `SET TRANSACTION READ ONLY`. A row that changes its owner is checked against a `NOT VALID` key.

**Test.** `tests/defects/sql/conflict_target_and_sequence_pass_unchecked.py`, and `a_finished_portal_keeps_the_tag_of_its_command`.
