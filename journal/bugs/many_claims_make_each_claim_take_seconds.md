# Behind thousands of claims, each further claim takes seconds (open)

**Found by** an independent test of clients.

**Cause.** A claim reads each row that it skips, and that row's claim. From a thousand or two on it is a long write, which conflicts with every other claim.

**Why it stays.** No fix has been tried. [Lists of holders](../lists-of-holders.md) do not help, since the query itself must pass those rows. A skipped row's claim need not be validated,
since to skip a row that has just come free is allowed. So a claim could find its candidates on another thread, and commit after checking only the rows that it takes.

**Test.** The script of this name, which is expected to fail.
