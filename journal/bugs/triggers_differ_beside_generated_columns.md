# Triggers differed from PostgreSQL beside generated columns, MERGE and domains

**How it showed.** Each feature had a random test of its own. A longer run of one found the first case, and a test with all features on one table found the others within its first few hundred statements.

| case | cause |
| --- | --- |
| A `BEFORE UPDATE` trigger saw a generated column's old value, if the one before had returned `OLD`. | It was cleared once, and not for each trigger. |
| `UPDATE OF c` did not fire in a `MERGE` whose *other* clause assigns `c`. | Each clause went by its own columns. |
| `UPDATE OF` a generated column did not fire in `MERGE`, in `ON CONFLICT`, or beside a disabled `BEFORE` trigger. | PostgreSQL computes every generated column there. |
| `WHEN (OLD.generated > NEW.n)` was refused, and `WHEN (NEW.generated > NULL)` accepted. | The check looked at the folded expression, and not at whose field it was. |
| `RETURN NEW` failed for a row from before a `NOT VALID` constraint of a domain. So did `SELECT * INTO` a row variable that found no row, with a `NOT NULL` domain. | Each assignment checked the domains again. |
| `f('(99,m)')` gave a function a composite value with a field that broke its domain. Through `coalesce`, such a field could be stored. Found by written cases. | Only a written cast or an assignment checked it, and a field was then trusted. |

**Fix.** Each as in PostgreSQL. An explicit cast of a row to its own type still checks it again.

**Tests.** `tests/sql/rows_in_triggers.slt`, and `random_together.rs`.
