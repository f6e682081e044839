# A Sync that came while a Flush was being answered was never read

**How it showed.** A libpq pipeline hung for good, with its transaction open, if its Sync arrived while a statement before a Flush
still ran.

**Cause.** While a statement waits, the socket reads ahead to notice a client that leaves. After the Flush, `Session::await_input`
waited for more bytes without looking at those.

**Fix.** After a Flush the session goes back to its loop, which takes buffered messages first.

**Test.** `a_sync_that_comes_while_a_flush_is_being_answered_is_read` in `crates/tidemark/tests/sessions/messages.rs`.

**Cost.** None known.
