# Many dead claimants expired late

**Found by** an independent test of limits.

**How it showed.** 20 s after a node died with 8,000 workers, thousands of their jobs were still claimed.

**Cause.** Each claimant's expiry was a commit, and waited for the one before.

**Fix.** One commit expires up to 256.

**Siblings.** None found.

**Cost.** None.

**Test.** The script of this name.
