# One query string gets `40001` if it has a PREPARE after a write (open)

**Found by.** An independent test of clients and drivers.

**How it showed.** In about 6% of 400 contended tries.

**Cause.** No rollback removes a prepared statement, so the earlier statements are run first, to see that they succeed. That makes a block of the string.

**Fix.** None yet. The statement could be made provisionally, as a CLOSE is.

**Cost.** A refusal with no effect. Put the PREPARE first.

**Test.** `tests/defects/sessions/string_with_prepare_gets_40001.py`.
