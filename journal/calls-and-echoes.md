# What 1,200 edges need

**The problem.** Among 100 ports the cost was paid for each edge, and hardly for each booking: 7 to 10 cores at 50 transactions a second, and 17 at 5,000.
[An earlier entry](a-hundred-ports.md) had tuned the old scheme. This one changes what travels between sites, from 20 sites on. [Another](a-quiet-site.md) has the part inside a site.

**Every target for CPU is still missed, and one machine still cannot carry 25,000 a second.** The booking p99 at 5,000 fell from 25 ms to about 9, against a target of 8.

## The count

`world` has 1,366 edges among 1,155 pairs of sites, 424 of them backedges, and a phase of about 195 ms. A *write* here is all that one poll sends to one socket.

| who needs what | how often | a second, at least |
| --- | --- | --- |
| A holder needs its writer's marks | Once a phase | 7,000 packets, and 510 log entries |
| Each end must hear something new within a silence of 450 ms | Once a phase each way, which leaves room for one that is late | 11,800 pings, of which half can go with those packets |
| A writer needs a proof of contact that is under 450 ms old | More often where the round trip is over 180 ms | About 900 pings more |
| **Writes to other sites** | | **About 14,000** |

Real nodes counted these a second, with temporary counters. "Before" has the old pings and marks, and "after" is from the runs below that have the new. Bytes were not counted. Each entry is synced by three nodes.

| | at 50: before, after | at 5,000 | at 15,000 |
| --- | --- | --- | --- |
| Writes to other sites | 36,800; 22,000 | 40,400; 30,000 | 54,900; 45,700 |
| Pings | 25,600; 17,900 | 28,200; 22,500 | 34,700; 25,300 |
| Packets | 11,800; 8,600 | 14,800; 11,500 | 30,100; 24,800 |
| Messages inside sites, after | 21,800 | 42,000 | 64,000 |
| Entries, after: with a client; for a phase; for a step; others | 25; 500; 65; 40 | 2,580; 360; 470; 150 | 5,200; 300; 1,080; 150 |
| Polls, after: at leaders; at followers | 17,000; 10,000 | 29,000; 25,000 | 40,000; 46,000 |

The simulator counted 40,100 writes at 2,750 writers a second, and 26,200 with the first form of the calls. It takes six minutes for that, and at low rates it has no catalog to choose lanes from.

**The earlier entry was wrong about where the time goes.** It blamed wake-ups and the kernel, since no function had over 3%. With whole stacks, four fifths of the core threads' time was our own code.
About a fifth of all CPU went to walks over every neighbour at each poll, and over all 100 sites for each hello and ping.

## What was built

| change | why it is enough |
| --- | --- |
| **No walks without a cause.** A view keeps how far its reads see. The late clock takes each mark as it comes. Links are reviewed when one can have fallen quiet. | With few sites, a script gave the same counts to the byte. |
| **Calls and echoes** (`contacts/rhythm.rs`). One site calls, with its packet if it can, and the other echoes at once. Witnesses do the same. | Two timers each held the other's ping, so a proof was two intervals old. Now it is one. No proof or lease lasts longer. |
| **No marks for a neighbour that holds nothing.** | It logged them, and nobody read them. They were a third of the packets at rest. |
| **Rounds of 10 ms**, where they were 5, and a writer hears at once that its replan shows. | Prompt echoes leave the proof that much room. |
| **A late mark first uses the lead's spare.** | The lead is two phases, and the median site's links leave 50 ms of it unused. Any delay used to split a quiet site's one entry in two. |
| **Steps at different instants** (`lanes/stagger.rs`). A site takes a step that nobody there waits for up to 65 ms late, within that spare. | No clock is ahead of the time. A late step goes up to the present, so copies are hardly older. |

## Each by itself

One quiet machine with 32 cores, 6 million records and 10,000 terminals, for 8 s after 5. One program had a switch for each change, and the counters. It had the first changes inside a site, but not huge pages.
**Each row is one run**, and differences under a core or so mean little. Times are in ms.

| | cores at 50 | at 5,000: cores | booking p50/p99 | replan p99 | quote p99 | copies' age p50/p99 | at 15,000: cores; booking p50/p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `f538d883` \* | 10.3 | 17.5 | 3.9/25.5 | 1,245 | 214 | 238/406 | |
| No walks, and the spare | 5.9 | 14.5 | 3.2/22.4 | 1,237 | 209 | 240/407 | 27.4; 39/289 |
| Also calls, fewer marks and longer rounds | 5.5 | 13.7 | 3.2/20.2 | 1,221 | 213 | 238/399 | 28.1; 139/466 |
| Also late steps, which is all † | 6.4 | 17.0 | 14/46 | 1,240 | 226 | 252/404 | 8,500 done |
| All, on the network from trade data, not tuned on | 4.6 | 13.0 | 3.3/9.0 | 1,119 | 204 | 241/406 | 27.9; 178/652 |
| All, and the inlets | 5.6 | 14.1 | 3.4/9.9 | 1,203 | 229 | 244/406 | 27.4; 25/178 |
| All, rounds of 20 ms and no polls of an idle leader | 4.6 | 12.4 | 3.3/8.8 | 1,228 | 213 | 248/416 | 27.4; 30/293 |
| All, under `"carry"` | 5.9 | 16.3 | 3.5/12.9 | 1,327 | 207 | 229/393 | |
| The same, with three small ports cut off | | 20.2 | 3.8/18.5 | 2,243 | 201 | | |

\* The host withheld 86 core-seconds. Another run of it took 8.9 cores at 50, and 8.4 with the changes inside a site alone. † The host withheld 744, so this run shows nothing.

With three ports cut off, 55 bookings were refused, and about 58 were offered at those three. The count by port was lost.

So the walks were the largest gain in CPU, and the late steps the only one in the p99. **A quarter fewer messages saved only 6%**, and nothing that shows at 15,000.

## The tree, tried again

The commit "trial: streams go through regional inlets" has each writer send one packet to each region. The region's busiest site passes on all that has come within 25 ms, in one write for each holder. The writers' tags need no change for that.

| | direct | inlets |
| --- | --- | --- |
| Writes to other sites at 50, 5,000 and 15,000 | 22,000; 29,900; 45,700 | 23,100; 30,200; 38,700 |
| When a hub's leader, which is an inlet, is killed at 5,000: copies' age p99; replan p99 | 441; 2,024, at `f538d883` | 586; 1,967 |

It was taken out. Pings must go direct, since they prove the link, and the packet of each phase already travels with one. So merging saves only the packets in between, and the hubs' threads pay for each part twice.
Its tail at 15,000 was the best, on a full machine and in one run, without TLS and so without tags. It is worth another look only once that rate leaves room. Merging the pings too would add two hops to every proof.

## What it costs

In the simulator, five ports 100 ms apart, with the fault at three to six moments between two calls:

| fault | before, and where writes need the link four times a second | where they do not |
| --- | --- | --- |
| A link is cut, either way or both | No refusal, and waits under 10 ms | No refusal, but **a write waits for up to 165 ms** |
| A neighbour's leader is killed | No wait | No wait |
| It is paused | No wait | **Up to 75 ms** |

Such a pair also takes 595 ms, and not 450, to call the other silent. A write that starts 500 ms after a cut is refused as before, since that rests on the proof.
`verify` found no anomaly on 20 real ports under eleven kinds of fault, for 90 s each with `"refuse"` and `"carry"`.

## What went wrong

- **The first calls made a cut link cost refusals.** The far end fell back to the usual pace, and its pings, with no new echo, shortened the silence again. Packets also put off the search by a whole lull.
- **Rounds of 15 ms doubled the packets and added 2,200 entries a second.** They look like a slow link and a fast clock, so the lead grew, and each change of a writer's time lead was logged at once. A busy machine would do the same.
  Hence the spare, and such a change now waits for the next entry.

## What limits it now

| target | limit | next |
| --- | --- | --- |
| 2.5 cores at 50 | 44,000 messages and 27,000 polls a second, all with cold caches. Half of the messages are inside sites. | Rounds of 20 ms, and no poll of an idle leader for a ping or a packet, gave about a core together. They were measured too late to be tested. Then the 1,100 reports and questions about the schema a second, which wake followers. |
| 7 cores at 5,000 | Each client's entry has about one write, so 2,600 entries are each synced three times. | That is inside a site. Between sites, a step in mid-phase could wait for a client's entry, which by calculation saves 250. |
| 25,000 a second | **The machine is full at 15,000**, with 1,800 µs each. The core threads have half, clients 13%, logs 11% and comparing 9%. No function of ours has 2%. | It is no longer only edges: a booking is applied at 32 holders on three nodes, which at 25,000 is 1.15 million rows a second. Profile that, and hold comparing back on a full machine. In the starved run, quiet links started 18,000 probes a second. |
| Replans in 800 ms | Up to a phase or two for a turn, 390 for the lead, a phase for each holder's slowest copy, and 175 for the report. | Wait only for the holders' writers, and not for every read at every node. By calculation that saves 250 ms, but the manual promises the longer wait. |
| Quotes in 100 ms | A quote after a booking needs three partners' marks. With steps of no length, the links alone give a p99 of about 95, by calculation. | None that costs less CPU. Steps of 25 ms everywhere would be 56,000 packets a second. |
| `"carry"` beside lost ports | Searches for the three take 13,400 probes a second, and their witnesses' pings 6,000. That is four cores. | Share a search among a lost port's neighbours, or end it once its witnesses vouch. |
