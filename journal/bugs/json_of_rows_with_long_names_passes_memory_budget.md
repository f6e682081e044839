# JSON of rows with long names passed the memory budget

**Found by** an independent test of the limits on memory.

**How it showed.** `to_jsonb` of 800 rows of 1,600 NULLs made a text of 500 MB.

**Cause.** The whole array was rendered before its size was checked.

**Fix.** JSON is written into one text, whose size is checked after each part.

**Siblings.** Every function that makes JSON of a value. The change feed's estimate left out the escapes in names and labels.

**Cost.** None.

**Test.** `tests/defects/guards/json_of_rows_with_long_names_passes_memory_budget.py`, and the attacks called `composite` in `crates/tidemark/tests/hostile`.
