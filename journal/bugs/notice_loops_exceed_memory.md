# Endless notices on many connections take a node far past its budget (open)

**How it showed.** On many connections a reader ran `LOOP RAISE NOTICE 'x'; END LOOP` until each got `54000`. A node with a budget of 256 MiB reached about 310 MiB with 16 connections,
443 to 909 with 32, and 966 to 1,137 with 64. As many oversized queries reach 415 MiB. That breaks P64.

**Cause.** Not found. The notices are counted while the statement runs, at about their true size.

**What was tried.** [An error now keeps only its last notices](notices_make_an_error_large.md), which lowered the peak but did not bound it.

**Test.** `tests/defects/memory/notice_loops_exceed_memory.py`, expected to fail. It is marked `race`, since the peak depends on how the statements overlap.
