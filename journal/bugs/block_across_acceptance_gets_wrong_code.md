# A block that spanned the acceptance of lost rows got the wrong code

**How it showed.** Seed 340084018 with `--mixed --unique`, at an earlier commit. A block read a lost port's rows just before `retire --accept`, and wrote just after. It got `55T03`, which
says that the site has no such copy, where `55T02` is due and another try succeeds. It had no effect.

**Cause.** A block remembered only which rows forbid it to write, and the refusal was worded from the present placement. By then the rows were not withheld, so they were taken for a report copy.

**Fix.** The block remembers the reason too (`Usage` in `core/src/run/mod.rs`). If it has also read a report copy it still gets `55T03`, since no other try would help.

**Test.** `a_block_that_read_a_lost_sites_rows_before_they_were_accepted_is_told_to_try_again`, in `simulator/tests/promises/retirements.rs`.

**Cost.** None.
