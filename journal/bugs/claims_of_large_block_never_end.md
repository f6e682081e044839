# The claims of a large block never ended

**Found by** an independent test of limits.

**How it showed.** After the rollback of 2,100,000 claims, workers skipped those rows for good.

**Cause.** Release and expiry each ended all of a claimant's rows in one transaction, which was too large.

**Fix.** Both go in parts of about 1 MB.

**Siblings.** A connection that ends, and a node that dies.

**Cost.** None.

**Test.** The script of this name.
