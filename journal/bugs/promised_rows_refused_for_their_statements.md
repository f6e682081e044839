# 100,000 executions of one prepared INSERT were too large

**How it showed.** They got `54000`, although the client had sent under 4 MB.

**Cause.** Every call of a program carried its statement's text.

**Fix.** A program of over 256 calls is sent with each statement once.

**Test.** `a_prepared_statement_counts_once_however_often_it_is_executed` in `crates/tidemark/tests/sessions/messages.rs`.

**Cost.** A new field in a call, which an older release would misread. A client that sends the text each time is still held to 128
MiB of messages.
