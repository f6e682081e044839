# What refuses a block, and what a hot row's turn consists of

**The problem.** `orm` at 25,000 a second had 9 to 18% refused on 32 cores. On separate machines the busiest port refused two thirds of its bookings with half its cores idle.
All refusals look alike to a client, so nobody knew which of four mechanisms made them. A trial build counted them, and traced every pass.

## Who refused

These are refusals in 5 s of `orm` on `dense`, at 25,000 a second on 32 quiet cores, with one run each.

| | a hot row's crowd | a node's limit on passes | the kind's door | bookings done a second |
| --- | --- | --- | --- | --- |
| as it was | 2,770 | 1,240 | 794 | 5,961 |
| with no door | 3,786 | 3,477 | | 5,771 |
| and 16 passes at a node, not 32 | 3,535 | 5,697 | | 5,084 |

**The limit on passes was a limit on throughput.** A block spends most of its pass waiting: 7 ms for the entry that grants it, then for its partner's mark, and for its client. From pass to COMMIT took 51 ms at the median.
So each of a node's 32 passes was used about once in a phase. Stretched phases made that worse: 96 passes in 144 ms are 667 blocks a second, and the busiest port needs 1,120.
On separate machines its metrics show about 580 passes a second. The kind's door took that backlog for overload, and held back blocks that had nothing to do with it.

## A turn

Means in ms at the four hottest rows, from the first of those runs.

| part | | its floor |
| --- | --- | --- |
| From the grant at the leader until the block's node has it | 4.2 | One commit, or 1.2 on an idle machine. It carries the last block's write, so skipping it [shows what may be lost](bugs/for_update_shows_commit_that_is_lost.md). |
| The replay, its answer, and the client's next statement | 1.4 | A round trip |
| Three more round trips, up to COMMIT | 2.9 | The client's |
| COMMIT reaches the leader | 0.8 | One message |
| From then until the next grant | 3.9 | Two runs, and the plain writes that have waited |

That is 13, where the floor is about 3. But those rows served only 45 blocks a second, so **they were also idle for 40% of the time.** Their four passes went to the oldest blocks, which mostly wait for far partners.
