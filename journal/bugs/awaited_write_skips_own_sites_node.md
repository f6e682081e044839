# An awaited write skips a node of its own site

**Found by** an independent test that recorded requests under faults.

**How it showed.** Under `await_holders`, A wrote a group's row with no WARNING, while a node of A that was cut off showed the old value. The same write at B was warned.

**Cause.** The holders were the sites to which the write is streamed, which leaves out the writer.

**Fix.** A member that writes a group's row counts among its holders. It is judged by the same `Sight` that it reports to other writers.

**Cost.** Such a write also waits for its own site's nodes and copies. Rows that it alone owns [came later](awaited_write_skips_own_followers.md).

**Test.** `tests/defects/core/awaited_write_skips_own_sites_node.py`.
