# The only voter of an older folder could not be retired

**Who found it.** A review of `b324e365`, which had deleted [the earlier rule](lost_only_voter_ends_all_ddl.md).

**How it showed.** Only by reading. One try on real nodes, with a cluster that `d723344f` had grown from one site, did not show it.

**Cause.** Such a folder may name the founder as the only voter. If that is lost before the first decree, no quorum is left for its removal.

**Fix.** If every voter is lost, all the other sites in service decide (`Quorum::new`). Each of them must vote, so none has adopted an entry of that number from the founder.

**Cost.** As with one of two sites, it rests on the operator's word that the founder has stopped.

**Test.** `all_the_other_sites_decide_in_place_of_an_only_voter_that_is_lost` in `quorum.rs`. It has not been run on such a folder.
