# Rows of COPYs took a node far past its memory while they were read

**How it showed.** Eight roles each sent one row of four arrays, 8 MB of text. All were refused, but a node with a budget of 256 MiB reached 713 to 863 MiB (P64). Forty roles took it to 1,231 MiB.

**Cause.** A row was reserved only once it had been converted, and by then it could be seventeen times as large as its text, or three hundred times for `jsonb`.

**Fix.** If a COPY has such columns, it first goes through its data without converting it, and reserves what its largest row could come to (`CopyReader::room_needed`).
The eight roles now take the node to 400 to 445 MiB, which is within the pool and one overdraft.

**Review.** An array of `numeric` grows as `jsonb` does, since `1e1999` is spelled out, but it was reserved for like any array. Twenty roles with a row of 400 kB each took the node from 45 to 265 MiB, past a pool of 32.
It is now reserved for at 330 times its size, and the peak is 133 MiB (`the_room_that_is_asked_for_holds_a_row_of_long_numbers`). So COPYs with large arrays of `numeric` now take turns sooner.
Forty roles took the node to 700 MiB for [other reasons](many_copies_pass_memory_budget.md).

**Test.** `tests/defects/memory/copy_row_is_read_before_it_is_reserved.py`.

**Cost.** Such a COPY reads its data twice. It reserves for the worst case until its transaction ends, which is 80 MiB for a `jsonb` value of 280 kB, so on a small node several of them take turns. No format changes.
