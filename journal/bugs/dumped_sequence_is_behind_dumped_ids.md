# A dumped sequence was behind the dumped ids

**Found by** a reading of the manual's caveats.

**How it showed.** `pg_dump` set a sequence to 1, beside a row whose id another site had drawn from above a thousand million.

**Cause.** A site knows only its own counter.

**Fix.** Under `row_security = off`, a sequence shows the furthest value that the rows of its columns have outside this site's blocks. For a sequence
with no column, integer keys count if they lie in a site's first block. Showing the end of all blocks would need no scan, but would move every
sequence beyond `integer`, even one that only one site has used.

**Cost.** A dump reads those tables once more. A number in a key can move a sequence that has no column further than needed. Values that another site
drew, and that are in no such column, are still unknown: those of deleted rows, and those inside a longer string.

**Test.** `tests/defects/tools/dumped_sequence_is_behind_dumped_ids.py`.
