# A unit test of the progress file failed now and then

**How it showed.** `a_load_whose_first_try_named_the_wrong_table_can_be_resumed` got "another load is using it".

**Cause.** The lock was released by closing the file. A process that another thread is starting has the file open too for a
moment, and so kept the lock.

**Fix.** The file is unlocked before it is closed.

**Test.** `the_lock_ends_with_the_load_though_the_file_is_still_open` in `crates/tidemark/src/commands/load/progress.rs`.

**Cost.** None.
