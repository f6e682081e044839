# `FOR UPDATE` in a function with EXECUTE passed its guards

**Found by.** An independent test of PL/pgSQL.

**How it showed.** A reader was handed a job with no claim, and a block committed although its locked row had changed.

**Cause.** The guards went by the statement's description, which cannot know of a plan that is compiled as it runs.

**Fix.** Entering any such plan tells the machine, and the answer says whether rows may have been locked.

**Cost.** None.

**Test.** `tests/defects/sql/for_update_in_execute_passes_its_guards.py`.
