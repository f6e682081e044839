# Slow readers of a wide row took a node past its memory budget

**Found by** an independent test of clients.

**How it showed.** 29 readers that were slow to take a row of 30 MB took a node of 1,280 MiB to 2,600. Fifty now take it to 433.

**Cause.** An answer that had gone to the disk counted as empty, although a row of it is in memory while it is sent. The spool kept a buffer of that size too.

**Fix.** Such an answer counts for its widest row, and gets `53200` like any other if its role has no room. The buffer is given back.

**Siblings.** The same goes for a cursor's answer, and for a wide row that a cursor or `COPY TO` comes to late in its stream.

**Cost.** One role can be sent about three rows of 30 MB at a time, and can have five cursors open whose answers on the disk have such a row.

**Test.** The script of this name, and `wide_row_late_in_stream_passes_memory_budget`.
