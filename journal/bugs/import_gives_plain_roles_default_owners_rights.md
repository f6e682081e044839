# After an import, a plain role's default ran as the administrator

**Found by.** An independent test of the fixes to rights and PL/pgSQL.

**How it showed.** The role read a salary through `ON DELETE SET DEFAULT` on its own table.

**Cause.** [The refusal of code whose owner would gain rights](import_runs_plain_roles_code_as_administrator.md) counted only views and routines.

**Fix.** If the dump has functions, and foreign keys whose actions write rows, its tables count as code too.

**Cost.** More dumps with several owners need `--no-owner`.

**Test.** `tests/defects/guards/import_gives_plain_roles_default_owners_rights.py`.
