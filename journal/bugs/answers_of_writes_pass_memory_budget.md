# Large answers of writes take a node past its memory budget (open)

**Found by** an independent test of clients.

**Cause.** A read's answer is refused if its role has no room. A write's is known only to the leader, and has committed when it comes, so it is taken whatever the pool holds.

**Why it stays.** No fix has been tried. A check before the write is sent would not do, since a burst is all sent before the first answer comes. The answer could go to the node's disk, as a large read's does.

**Test.** The script of this name, which is expected to fail.
