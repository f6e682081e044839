# Consumers of wide rows took a node past its memory budget

**Found by** an independent test of clients.

**How it showed.** 32 prompt consumers of three rows of 30 MB took a node of 1,280 MiB to 2,860. It now takes 636.

**Cause.** A sender reserved nothing, and kept two copies of its widest row after that had been sent.

**Fix.** All consumers share one pool. The decoder knows the size of its next change before it keeps it, so a sender reserves three times that, or waits. One that waits gives up
all its pages, so no two can wait for each other. The pool is not a role's, or a stalled consumer could get that role's writes refused.

**Siblings.** 64 consumers with a backlog in many tables could each have kept 16 MiB of pages. They get 1 MiB once the pool is half full.

**Cost.** Two rows of 30 MB are sent at a time. A consumer that stops reading in the middle of one keeps its share [for 20 s](busy_consumers_of_wide_row_stop_other_slots.md).

**Test.** The script of this name.
