# A few statements still differ silently from PostgreSQL

**Still open**, in seven cases. Three others are fixed.

**How it shows.** These are what [admitted_sql_differences](admitted_sql_differences.md) and the search for ignored clauses left. Each is a shortcut of its own.

| case | why it stays |
| --- | --- |
| A constant that fails is not reached. | Not tried. It would take PostgreSQL's rules for which constants are folded. |
| The last digit of `cbrt`. | Not tried. PostgreSQL gives what its C library does. |
| Time zones before 1970. | Not tried. |
| A `setval` backwards is rolled back. | It is undone because [others may have drawn](rollback_takes_sequence_back.md) meanwhile. |
| VACUUM in a block is accepted. | Not tried. Only the engine knows that it is a VACUUM, and only the session that it is in a block. |
| A `serial` column's default needs no `USAGE`. | Asking for it would stop the inserts of existing roles, whose [grants were never stored](sequence_grants_are_ignored.md). |
| `clock_timestamp()` leaves out waits. | A transaction may run again, and must then do the same. |

**Fixed.** The tests are in `crates/tidemark/tests/sessions`.

- Nonsense for a setting without effect gets `22023`. Its range is not checked. `a_setting_without_effect_takes_only_values_of_its_type`.
- `CREATE SCHEMA ... AUTHORIZATION` granted nothing. As with `OWNER TO`, any role but an administrator now gets `0A000`. `only_an_administrator_can_be_given_a_schema`.
- A renamed constraint forgot its SET CONSTRAINTS. The rename now gets `0A000` if the transaction has named it so. `a_constraint_is_not_renamed_away_from_its_mode`.

**Test.** `tests/defects/sql/last_sql_differences.py`, which is expected to fail. All its answers but that on `clock_timestamp()` were checked on PostgreSQL 15.
