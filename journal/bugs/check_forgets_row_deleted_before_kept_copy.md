# The check of a loss forgot a row that was deleted before the kept copy was made

**How it showed.** `--upgrade` 990002375 at `9dc97aed`: a sum at D was not that of the serial order. The upgrade plays no part.

**Cause.** The check's. A inserted a row in the first second, D's report copy rightly showed it, and A deleted it. That copy was dropped, another was filled, and A was
lost at 30 s. A new copy is not sent old deletions, so the kept one had no trace of the row. The check took the insert for lost, left it out of the model, and blamed D.

**Fix.** The model keeps a write if some survivor's store has had it, the kept copy has no version of the row, and the lost site deleted the row between that write and the gathering.
The model then has the row for that time, so a read that lacks it fails. A first trial did not ask that a survivor had had the write, nor that the deletion came before the gathering.
It would have put rows in the model which the site wrote and deleted after it was cut off.

**Test.** `only_its_own_later_deletion_explains_a_version_that_the_kept_copy_lacks` in `simulator/src/sql/loss.rs`. The planted mistakes that lose a retired site's rows
are still caught by SQL clients. The seed passes on `9dc97aed` with this check alone.
