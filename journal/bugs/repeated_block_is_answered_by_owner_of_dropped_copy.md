# A committed block's repeat was shown "sold out" after a copy had been dropped

**Found by** an independent test of the core.

**How it showed.** The block had read a partner's copy and committed at its own port. After `apply` dropped that copy, its repeat was shown the partner's present rows, then got `55T03`, and never heard that its id was used.

**Cause.** A block goes to the owner of rows that its site lacks, since it may yet write them. That owner answers by its own ids. The client's site was asked only at a COMMIT, which this block never reached.

**Fix.** Before such a block leaves for a read, its node looks the id up. If it is used there, the block stays, and its leader answers.

**Siblings.** A request in one piece already asked its own site first. A node that has seen the copy go has seen the earlier commit too.

**Cost.** One local look-up, for a block under an id that reads rows which its site lacks.

**Test.** `tests/defects/bookings/repeated_block_is_answered_by_owner_of_dropped_copy.py`.
