# Stalled copies of home tables raised no alert

**How it showed.** In a cluster of home tables, a cut left `status` without a line of trouble and `tidemark_copy_lag_seconds` without a series.

**Cause.** A node listed its copies and streams from the placement alone, which leaves out home tables: whether a site has any is in the schema.

**Fix.** A node lists its copy of each home's tables, under the table `*`, and a home lists its stream to every other site.
[The home now hears from those sites](home_table_stays_stalled_after_heal.md), so it can tell which are reachable.

**Test.** `tests/defects/reads/stalled_home_copies_raise_no_alert.py`.

**Cost.** More series in the metrics.
