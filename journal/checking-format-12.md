# Checking bookings, indexes and COPY in format 12

These checks were made by a model that had written none of those features, with a debug build on a crowded machine. So no time was judged.

## Bookings under faults, at `bd141f01`

That commit has [the third rule](freshness-as-a-rule.md), [the hold after a whole restart](whole-restarts.md) and [the new pacing](bad-lines.md). Clients booked through psycopg2 at three or four ports of three nodes,
mostly a statement at a time, and repeated their requests at other nodes. Meanwhile nodes and ports were killed, paused, cut off, slowed and given empty disks.
Every answer was judged against the owners' feeds: an acknowledged write is there once, a refused one never, answers are those of position order, each copy is a prefix, and no write used a row whose replacement had been answered.

Six runs of 60 s, under both settings of `outages`, broke none of these. The checker caught each of nine planted errors.

The two runs with a clock 1 s ahead each flagged one refusal with no fault near: a client's own lock timeout, in the first 2 s. `9dc97aed` gets the same flag from the second run's seed.

A rolling upgrade from the real `9dc97aed`, under load and faults, kept all 4,845 acknowledged writes.

## Indexes and generated columns

`tests/promises/index_forms.py` builds them while two ports write, through failovers and cuts, and then adds a copy, hands a port over and restores.
Two seeds of about 2,000 writes each agreed with its model at every node, and its control failed.

About 45 statements by hand tried constants that are equal but not the same, outer joins, renames, changes of type and search paths.
One [found a wrong answer](bugs/index_disagrees_with_shadowed_built_in.md). Not tried: DDL on an index's columns while a site is cut off, and mending after a lost port.

## COPY's options

Of 3,000 random COPYs with one to three options, 782 loaded a row, and each was PostgreSQL 15's row. Both refused all the others.
The codes differed in 331: [270 for a column that does not exist](bugs/copy_refuses_bad_option_with_other_code.md), and 61 where the statement had two faults.

## What only the merged code showed

- `verify` took the semicolon behind a cursor in an error for a part of it, and so stopped at a reseed.
- A test of stored data followed a cursor across a change of columns. That had passed only because its cluster stayed in format 10.
