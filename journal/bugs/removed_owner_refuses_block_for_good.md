# A block whose owner had been removed was told that it may not write there

**How it showed.** Seed 1100005418 at `a395f9a8`. A block had gone to a lost port for its rows just as its own site removed that port. It got `42501`, which no client retries, with advice to run `apply`. Nothing was lost.

**Cause.** A node refused to forward to a site that its placement lacks, as it refuses to forward before format 12. Any block that is open across the removal meets that.

**Fix.** It gets `55T02`, as while rows pass to an heir. Its retry goes to that heir.

**Test.** `a_block_whose_owner_has_been_removed_meanwhile_is_told_to_retry`, which gets `42501` without the fix.
