# A plain role's imported default ran an earlier import's function as the administrator

**Found by.** An independent test of the latest fixes.

**How it showed.** With schemas imported one by one, a role read a salary through `ON DELETE SET DEFAULT` on its own table.

**Cause.** [Our guard](import_gives_plain_roles_default_owners_rights.md) took tables for code only if the same dump had a function.

**Fix.** It also does if the cluster has one.

**Cost.** More dumps are refused until their `OWNER TO` lines are taken out.

**Test.** `tests/defects/guards/imported_default_calls_earlier_function_as_administrator.py`.
