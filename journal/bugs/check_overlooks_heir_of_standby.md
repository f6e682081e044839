# The check of standbys overlooked a standby's heir

**How it showed.** `--reshape --retire` 990001490 at `9dc97aed`: "T1258 has waited for the standby, which lacks" its row.

**Cause.** The check's. B's standby A had been retired ten seconds before, and its heir E had taken its place, as the manual says. E had stored the write. The check knew
only the standbys in the operator's own plans.

**Fix.** The heir that the operator has named for a standby counts too. Taking the retirement's plans from the nodes also passed the seed, but the check would then believe the product
about who stands by, and it notes those plans only now and then.

**Test.** `a_write_waits_for_the_heir_of_a_lost_standby_and_the_check_sees_if_it_does_not` in `simulator/tests/promises/standbys.rs`. With `AnswerBeforeStandby` planted, the check
must fail. The seed passes on `9dc97aed` with this check alone.
