# The audit log hid the GRANT of a block that only mentioned a password

**Found by.** An independent test of the latest fixes.

**How it showed.** A column named `password_hash` hid the text of each `EXECUTE`, and a body in an `E''` string was logged as `DO`.

**Cause.** [Our fix](audit_log_cuts_block_at_password.md) hid every constant of such a block, and knew only two kinds of quotes.

**Fix.** The text of an `EXECUTE` is shown as the block itself is, without its own constants. Every kind of string is opened.

**Cost.** A role that is named in an argument of `format` stays hidden in such a block.

**Test.** `tests/defects/guards/audit_log_hides_block_that_mentions_password.py`.
