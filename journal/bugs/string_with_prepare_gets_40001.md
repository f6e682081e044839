# One query string got `40001` if it had a PREPARE after a write

**Found by.** An independent test of clients and drivers.

**How it showed.** In about 6% of 400 contended tries.

**Cause.** No rollback removes a prepared statement, so the earlier statements were run first, to see that they succeed. That made a block of the string.

**Fix.** The statement is made at once, and taken back if an earlier one fails. A Parse already went that way.

**Siblings.** A failure before and after the PREPARE, under a savepoint, and a table that the string has made.

**Cost.** None known.

**Test.** `tests/defects/sessions/string_with_prepare_gets_40001.py`.
