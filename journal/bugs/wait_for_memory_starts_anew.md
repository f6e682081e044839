# A write's 15 s for getting memory start anew

**How it showed.** Seed 540084005 with `--retire`, at `826a1c25`. A site that had been retired as lost went on taking long writes, with a pool of 2,000 bytes for them.
One was refused after 27 s. [Deploying](../../docs/deploying.md) says that a write waits 15 s for memory, and P50 adds 2 s for other nodes.
Seed 800444046 with `--retire` looks the same: a write at a lost site waited 22 s for memory.

**Cause.** A write keeps its memory while it waits for another site. So those that had the memory waited 2 s in vain, and then the next few did.

That alone ends after 17 s. But `Long::time_waited`, in `core/src/leader/commit/long.rs`, counts both the wait for memory and the wait in the queue of long writes, and `LongRuns::forget` clears it
whenever that queue moves. Each time the memory is free, four writes get threads, and the rest are in that queue for some milliseconds. If an older write ends just then, their 15 s start anew.
Only so many are older, so the wait does end.

**The check is right.** [The SQL reference](../../docs/sql.md) lets a long write wait for as long as its site's older ones keep ending. But these did not compute meanwhile. They waited for another site, one after the other.

**What was tried.** `forget` was made to pass over writes that had ever been turned away for lack of memory. The seed then passed, and the script below ended in time. That was not kept: such a write could then be refused after 15 s
in a queue that moves, which is against P131. A sound fix needs a count for each kind of wait, and was not built.

**Fix.** The cause was the waits in a row, and not the count. When a write is refused after it has waited with its memory, those in the queue note for how long they sat through that.
If one then waits for the same thing (the same peers, copy, fence on the catalog, or clock), that time comes off its own (`LongRuns::note_waits`). A wait that ends in a commit is charged to nobody.
The 15 s still start anew in a queue that moves, as P131 needs.

**Cost.** A write that has queued through a stall of 2 s can be refused although the site has just come back, like a small one that arrived with it.

**Test.** `those_among_them_that_need_no_other_site_commit` and the one before it, in `simulator/tests/promises/long_waits.rs`. The last of 60 writes ends after about 5 s, where it took 60.
The test before it shows that the bound holds if none of them commits.
