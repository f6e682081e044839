# Many large COPYs at once take a node past its memory budget (open)

**How it showed.** Forty roles each sent one row of four arrays, 8 MB of text. A node with a budget of 256 MiB reached 650 to 700 MiB (P64). It went on serving.

**Cause.** Not fully traced. The same 320 MB sent into `text` columns takes the node to 498 MiB, so much of it is the data as it waits. Besides, one field is converted whole before the limit on a row is checked.

**What was tried.** [Reserving a COPY's largest row before it is converted](copy_row_is_read_before_it_is_reserved.md) brought the peak down from 1,231 MiB. Nothing has been tried for the rest.

**Test.** `tests/defects/memory/many_copies_pass_memory_budget.py`, expected to fail. The peak depends on how the COPYs overlap, so it is marked `race`.
