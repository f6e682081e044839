# `upgrade` mended slowly, one site after another, and in silence

**Found by.** An independent test of upgrades.

**How it showed.** 200 empty tables at two sites took 49 s. A materialized view's NULL from an outer join was listed as breaking its domain.

**Cause.** Each step ran under `max_lag = 0`, and so waited a round trip: 61 ms for 1,024 keys on a link of 40 ms, against 12 ms without. An empty part took a step too.

**Fix.** Only a site's first step runs at the present. A step passes over empty parts, all sites work at once, and the command shows progress every 10 s.
A NULL in a materialized view is not held against a domain. With 400,000 rows in one of those 200 tables, a debug build now takes 13 s.

**Siblings.** `retire` and `restore --accept` take the same way.

**Cost.** One site still takes one step at a time, and each step reads the list of tables.

**Test.** `tests/defects/sql/upgrade_takes_a_step_for_each_empty_part.py`.
