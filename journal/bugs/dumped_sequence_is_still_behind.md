# A dumped sequence was behind padded ids, and ids from a function

**Found by** an independent test of the fixes to the tools.

**How it showed.** `pg_dump` sets a sequence below ids in the same dump, if the column is char(n), or its default draws through a function.

**Cause.** A `char(n)` column was passed over, and only the default's own text was searched for the sequence.

**Fix.** Such a column counts, without its blanks, and the search follows calls. The first guess, that only the blanks were to blame, was wrong.

**Cost.** A dump compiles those functions. A name that a function computes is not found.

**Test.** `tests/defects/tools/dumped_sequence_is_still_behind.py`.
