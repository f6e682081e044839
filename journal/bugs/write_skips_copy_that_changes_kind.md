# A write did not wait for a copy that was changing its kind

**How it showed.** `--carry` seed 950009599, at `a3a61551`: a transaction at C went by a row whose replacement A had answered 0.12 s before it began. The serial order held.

**Cause.** A change was turning C's report copy into an ordinary one. C had switched, so its writers could read the copy. A was still at the fence, took it for a report copy, and did not wait.
The opposite change had the same gap, if the writer switched first. Copies that were being added or dropped were already waited for.

**Fix.** From the fence on, a report copy is waited for if it is an ordinary one in the other placement (`Context::users_of_rows`).

**Test.** `a_replan_waits_for_a_report_copy_that_its_holder_already_books_from` and `..._still_books_from`, in `simulator/tests/promises/replaced_plans.rs`.

**Cost.** Such writes wait for that holder during one more stage of the change.
