# A CHECK was proved under the type that its column had before the migration

**How it showed.** One transaction widened a column from `integer` to `bigint` and added a CHECK on it. `CHECK (x * 100000 > 0)` got `23514`, though it held.
`CHECK (x << 31 < 0)` was made, and marked valid, over another site's row that broke it.

**Cause.** Each owner tries the rule before the transaction commits, and so under the older definition. The rule carried the columns' new names, but not their new types.

**Fix.** It carries the types too (`RowRule::column_types`), and an owner compiles it under those. Only a widening leaves the older rows in place, so their values fit.

**Test.** `tests/defects/schema/check_is_proved_under_narrower_type.py`, which said DEFECT before the fix.

**Cost.** One more field in the catalog, while a constraint is being added. A rule without it is read as before.
