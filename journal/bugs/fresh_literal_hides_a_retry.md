# A fresh literal hid a retry

**How it showed.** Beside eleven other clients, a block whose first statement had the time in its text needed up to 66 tries.

**Cause.** A retry was known by the exact text of its first statement. Drivers that write values into the text never repeat it.

**Fix.** It is known by the text without its numbers and strings, as a prepared statement always was.

**Test.** `only_a_prompt_block_with_the_same_first_statement_is_a_retry` in `crates/session/src/retries.rs`.
