# `retire` ran the heir's SQL as the founder

**How it showed.** With TLS and `admin_sites = ["A"]`, C was lost and B was its heir. B's node gave a column a name with `CREATE ROLE intruder SUPERUSER` in it.
After `retire --accept`, the role was there at every site.

**Cause.** The search for [rows that are there twice](moved_row_returns_under_old_owner.md) read the schema at the heir. Its names come quoted for SQL, and went as they were into queries for the other sites.

**Fix.** It reads the schema at one of the `admin_sites`, as `restore` and `retire --backup` already did.

**Test.** `tests/defects/security/retire_runs_sql_from_heir.py`.

**Cost.** None. A retirement needs all the other sites anyway.
