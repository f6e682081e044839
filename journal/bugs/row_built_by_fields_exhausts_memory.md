# A row that was built by fields exhausted memory

**Found by** an independent test of the limits on memory.

**How it showed.** A DO block gave 80 fields one value of 30 MB, and printed the row in a notice.

**Cause.** `set_field` checked no size, and RAISE printed the whole row before it cut the text.

**Fix.** A variable has the limit of a table's row, since a trigger's `NEW` is one. RAISE prints only as much of a composite value as it keeps.

**Siblings.** The detail of a broken constraint printed whole values too.

**Cost.** An assignment that makes a field larger adds up the others.

**Test.** `tests/defects/guards/row_built_by_fields_exhausts_memory.py`, and the attacks called `composite` in `crates/tidemark/tests/hostile`.
