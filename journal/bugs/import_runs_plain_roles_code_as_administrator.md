# `import` ran a plain role's function as the administrator

**Found by** an independent test of import.

**How it showed.** A dump had a materialized view of a role with no privileges. Its refresh raised that role's salary, and its other view showed it the payroll.

**Cause.** `OWNER TO` was skipped, although every view and function here has an administrator's rights.

**Fix.** Before anything runs, the import refuses the views and functions of an owner who would gain by that. It takes those of `postgres`, of an administrator here, and of a role that owns all the tables that there will be.

**Siblings.** Definer and trigger functions, and a dump of one role's schema into a cluster that has other tables.

**Cost.** A dump with several plain owners must be read, and imported without those lines.

**Test.** `tests/defects/guards/import_runs_plain_roles_code_as_administrator.py` fails without the fix.
