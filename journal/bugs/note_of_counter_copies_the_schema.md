# A note of a counter copied the whole schema

**Found by** an independent attempt to break [the fix that brought those notes](dumped_sequence_misses_values_kept_elsewhere.md).

**How it showed.** With 1,000 tables, the median of the first inserts into each went from 2.5 ms to 7 ms.

**Cause.** Notes were in one map with the catalog, which is copied on write. Its address also tells plans that they still hold.

**Fix.** The notes of counters have a map of their own, in up to 256 parts.

**Cost.** Part of it remains, since a reservation that passes its note still writes one more row, for all sites. A sequence's first reservations all do.
In one run of each debug build, side by side on a loaded machine, such an insert took 5.8 ms of CPU before and 2.1 ms after, and its median went from 10.5 ms
to 6.3 ms. An UPDATE, which reserves nothing, took 0.6 ms and 2.0 ms.

**Test.** `a_note_of_a_counter_leaves_the_schema_where_it_is`.
