# Waiters were given the advisory locks of living holders

**Found by** an independent test of clients.

**How it showed.** With 4,000 sessions waiting for 300 locks, 151 were given to waiters although no node was silent. Plain writes took 2 s meanwhile.

**Cause.** Each waiter asked ten times a second, and each try scanned all holders. A holder's renewal stood in the same queue, was dropped after 2 s, and so its lease ran out.

**Fix.** [Lists of holders](../lists-of-holders.md) made the tries cheap, which alone passes the script. But a slower leader, or format 12, would do it again. So a renewal now keeps its place in the queue for 10 s,
and may use the room that is kept for work under way. And a node's waiters together ask about 500 times a second, once they have waited for long.

**Siblings.** The renewals of claims on rows keep their place too.

**Cost.** Among more than 50 waiters at a node, one may notice a release later than after 100 ms, by up to a tenth of its wait. A leader whose queue is over 10 s long can still let a lease run out.

**Test.** The script of this name.
