# A dump moved a sequence by values that it never gave

**Found by** an independent test of the fixes to the tools.

**How it showed.** `pg_dump` moves a sequence far ahead by values that it never gave, so INSERTs fail in PostgreSQL, or invoice 1 is followed by
1500000001.

**Cause.** [An earlier fix](dumped_sequence_is_behind_dumped_ids.md) took every value outside this site's blocks for another site's draw.

**Fix.** In a row that only this site writes, a value counts only if it is in a retired site's block.

**Cost.** A live site's value that has been put in this site's row [is missed](dumped_sequence_misses_values_kept_elsewhere.md). A made-up id in
another site's row still moves the sequence, which skips values and repeats none.

**Test.** `tests/defects/tools/dump_moves_sequence_by_values_it_never_gave.py`.
