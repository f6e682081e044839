# A constraint that was never made stayed in force

**How it showed.** After its session's node died, every site went on refusing (`55000`) the writes that would have broken a NOT
NULL, and nothing could drop it.

**Cause.** A rule on trial records the table's column names. After another session had changed the columns, the statement's next
run no longer recognised its trial, and added a second under the same name. When the lease ran out, only the second was removed.

**Fix.** There is never a second trial of one name, and `Validation::end` goes by the name alone.

**Test.** `tests/defects/schema/abandoned_trial_refuses_writes_for_ever.py`.

**Cost.** None known. A trial that an earlier release has already left behind is not cleared away.
