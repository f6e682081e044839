# Endless notices on many connections took a node far past its budget

**How it showed.** On many connections a reader ran `LOOP RAISE NOTICE 'x'; END LOOP` until each got `54000`. A node with a budget of 256 MiB reached about 310 MiB with 16 connections,
443 to 909 with 32, and 700 to 1,137 with 64. That broke P64. [Keeping only an error's last notices](notices_make_an_error_large.md) had lowered the peak but not bounded it.

**Cause.** The notices were counted rightly, and the excess was freed memory. jemalloc keeps freed pages for about 10 s, and by default does not split a freed range for a request
of less than a 64th of its size. Notices are small blocks, so each statement took new pages beside the ranges that earlier ones had freed.

**Fix.** `lg_extent_max_active_fit:63` in `.cargo/config.toml` lets any freed range be split. With 64 connections the peak is about 300 MiB, as it is with one.
Giving pages back at once (`dirty_decay_ms:0`) gave 298 MiB too, but made the statements time out. Giving them back after a second gave 491.

**Test.** `notices_use_the_memory_that_large_values_have_just_freed` in `crates/tidemark/tests/large.rs`, and `tests/defects/memory/notice_loops_exceed_memory.py`.

**Cost.** Small blocks that live long can now break up a large freed range, so that a later large block needs new pages. Neither that nor the effect on speed was measured.

**Review.** Two connections made values of 2 to 30 MB for 25 s, while two others kept small prepared statements between them. The peak was 275 MiB with the setting and 298 without it, in one run each, so no harm was found. The setting is in force in the built program.
