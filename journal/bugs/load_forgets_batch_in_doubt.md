# A load took a batch that had been loaded for one that was refused

**How it showed.** A batch's answer was lost, and its repeat failed because a column had been renamed meanwhile. The progress file
then said that it had been refused. So a later run no longer made sure that those rows were unchanged, or that their request id
was still known, and could load them again.

**Cause.** Any error but a passing one counted as proof that the batch had no effect. A refused login or a missing column says nothing
of an earlier attempt that may yet commit.

**Fix.** Once any attempt, in this run or an earlier one, has had an unknown outcome, only an error in the rows themselves marks
the batch as refused.

**Test.** `a_batch_in_doubt_stays_so_if_its_repeat_is_refused_for_another_reason` in `crates/tidemark/tests/load.rs`.

**Cost.** A load that was killed and had named a wrong column keeps its progress file for that statement, which must then be
removed by hand.
