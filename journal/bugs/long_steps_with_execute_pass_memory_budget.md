# Long steps beside an EXECUTE passed the memory budget

**Found by** an independent test of the fixes to SQL.

**How it showed.** DO blocks with an EXECUTE and one long statement took an idle node past its budget.

**Cause.** Such a block's cached plan keeps its syntax tree, which was weighed by its number of steps.

**Fix.** It is weighed by its tokens and its text.

**Siblings.** Functions, triggers and the plans of late steps share that weight. The shapes of records that are kept with a late plan now count too.

**Cost.** Such a body of some 60,000 tokens or more is too heavy for the cache, and is compiled each time.

**Test.** The script.
