# A writer's temporary table stood in for a definer function's, and its default ran as the administrator

**Found by** an independent test of roles and temporary tables.

**How it showed.** A writer made a temporary `notes` whose default called `pg_terminate_backend`, and called a definer function that inserts into `notes`. An administrator's connection ended.

**Cause.** `Catalog::candidates` put `pg_temp` first whoever's rights the code had.

**Fix.** A unit notes whether one of its names has found a temporary table. Code that has more rights than its role gets `42501` before it runs such a unit: see [the rule](../other-rights.md).

**Siblings.** The same through `EXECUTE`, a helper function, a trigger, a cascade, `to_regclass`, `has_table_privilege` and `pg_get_serial_sequence`. A function in a CHECK could be given an empty table of rules. A view that was made with `pg_temp` in its search path read any reader's temporary table. `to_regclass` ignored the place of `pg_temp` in the path.

**Cost.** A definer function can no longer read a table that a plain role has staged for it. PostgreSQL allows that.

**Test.** `tests/defects/guards/temporary_default_runs_as_administrator.py` fails without the fix. `crates/tidemark/tests/sessions/other_rights.rs` has the siblings.
