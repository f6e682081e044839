# Writes wait for a fence on the catalog that cannot be lifted

**How it showed.** `simulate --retire --seed 910002918` at `7c3033ae`: a write at a lost site was refused only after 43 s. Seed 21 near `d7106ebd` looked the same.

**Cause.** We had blamed a stalled clock, since the refusal named the site itself and a lag of 43 s. But the trace shows it committing with no lag all along.
That refusal is also the one for a fence on the catalog, which stays up at a site that is cut off amid a change of the schema. Every write that met the fence waited its full 2 s.
A long one kept its memory meanwhile, so those in the queue for memory took their 2 s one after another.

**Fix.** A write is refused at once if the fence has stood for 4 s and some site is silent (`Outlook::hopeless`). One with a `statement_timeout` still waits for as long as it has asked to.

**Test.** `a_write_does_not_wait_for_a_fence_that_a_cut_has_long_kept_standing` in `promises/schema_changes.rs`, whose write takes 2 s without the fix. The seed takes another course by now, and was not run with the fix at its own commit.
