# A slow port is not a lost one

The second half of [bad lines](bad-lines.md). Three rows were still missed: a port that is 500 ms slower each way, a load beside a thin line, and a round trip of 1.5 s.
We found each cause by listing every refusal with its time and message, and by sampling `ss -ti` on the shaped line.

## Silence follows the line

Every refusal beside the slow port came in its first seconds. The pings had a gap of over 450 ms, and then a second one. After that they went every 12 ms,
since their interval was worked out as if a proof had to fit into 450 ms, which it no longer must.

| option | why not, or why |
| --- | --- |
| Make every write wait for about 1.3 s before it is refused | The simplest, and no promise forbids it. But a test demands that a write which starts 500 ms after a cut is refused within 200 ms, and terminals would fill up at each cut. |
| Go by the measured round trip | It is measured only by a new echo, which is just what fails to come. |
| Go by the age of *any* ping's echo, new or not | Chosen (`contacts/silence.rs`). The first late ping shows half of the new delay, and the silence that is borne grows by four times that, to 2 s at most. |

The first gap cannot be told from a cut, so a refusal waits until the last ping left 665 ms ago. At first that was 600 ms after it *came*, which is exactly 500 ms and one interval: 0.5 and 0.7% were still refused.
Only refusals wait. Suspensions under `"carry"` and detours do not, and the proof that a commit needs is unchanged. A write that waits across a gap which the line's length does not explain is refused when the gap ends.

**This cannot help** a port that keeps sending on time while what it is sent is late. That looks like a cut one way until the echo comes.

## Pings pass large messages

| option | why not, or why |
| --- | --- |
| Slices in the core, with their own reports and pace | The simulator would test it. But it is a second pacer beside the stream's, and costs a fat line round trips of slow start. |
| Smaller pieces and records | Each size has other uses, and a transaction under 256 kB has no pieces at all. |
| Slices on the connection, cut only as the socket has room (`peer/bulk.rs`) | Chosen. It needs no reports, and covers reseeds, fills and changes of the schema too. The simulator's thin line imitates it. |

**Compression** is LZ4 on each slice, from the library that backups use. A budget of 4 MB a second for each connection decides, since a line that empties it is not thin and then gets none. Small messages
are not compressed, unless they queue behind a large one. zstd would pack tighter, and was not tried. The CPU on a fat line was not measured; that budget bounds it.

**The load is not slowed.** We worked that through and left it. Every load at every port would run at the pace of the thinnest line, and time out where it now succeeds, which is the spreading that we set out to end.
With pieces of 256 kB the marks would still stop for most of a second at a time. So the thin port alone pays: see the last row below.

## TCP counts segments

A new connection may have ten segments under way. Pings and marks used those up in 200 ms, and nothing left for the other 1.3 s of the round trip. So the first writes over a long line are spaced to
follow slow start (`peer/warm_up.rs`). Only the dialer does that, by the time that the kernel's own handshake took. The listener's measure includes a busy peer, and would have spaced out a sound line.

## Repair that still fed itself

- **Relays** were left and taken back every 2.2 s on a thin line, with a repeat each time. What the direct link has gained too is now not their fault, and their probation backs off. In the simulator a backlog of 2,000 kB went from 2,683 kB on the line to 2,342.
- **A leader handed over three times in 12 s** at a round trip of 1.5 s, since its followers' idle connections were not held up by TCP. A line's excess now counts as noise. One handover was left, until late answers counted as answers.
- **A needless detour copied a reseed's chunk** into the same thin line, and did not end, since its link's probes waited behind the next chunk: 1,970 kB for 1,280, and now 1,474.
- **Surveys** probed every node of every neighbour. With over six neighbours a site now probes one or two, and all only to confirm a better follower.

## Measured

Real TCP, on three cores of a shared machine, with a debug build. One run each unless it says otherwise. Six ports have 300 transactions a second.

| what | others' bookings refused | that port's | by which change |
| --- | --- | --- | --- |
| 14 ports, 500 ms slower each way, before | 2.4%, 5.1% | 6%, 28% | |
| Six ports, the same | 0.5%, 0.7% | 1%, 2% | silence follows the line |
| Six ports, and 14 at 500 a second | 0%, 0%, 0% | 0% | and counted from when the last ping left. Bookings that read nothing of it had a p99 of 13, 11 and 65 ms once it was steady. |
| Six ports, 50,000 plans beside 2 Mbit/s | 0.2%; the load took 8.2 s | 3.3% | neither slices nor compression |
| The same | 0%; 8.2 s | 5.6% | slices alone |
| The same | 0%; 4.2 s | 0% | and compression |
| 14 ports, the same beside 4 Mbit/s | 3.2% before, and 0% | 10%, and 0% | all |
| 14 ports under `"carry"`: the slow port; the load; a minute's cut and a return at 10 Mbit/s | 0%, 0%, 0% | 0%, 0%; back in 3.2 s | all |
| Six ports, 5 MB of random text beside 3 Mbit/s, from the top and from the bottom of the order | 0.1%, 0.2% | **over half, for 14 s** | all |

Two more runs on 14 ports, with the invariants, refused nothing beside the slow port or the load. A return under `"carry"` took 3.3 s. At a round trip of 1.5 s, under 5% were refused from 11 to 12 s
after the return, where the first run needed 13. A killed leader left a gap of 0.15 to 0.22 s, and 0.17 to 0.22 s before these changes. A link that was cut twice for a second refused nothing, as before.
But after four such cuts, or just after the long line, it refused 3 to 23% of that port's bookings. A link with a history is searched later on purpose, which [was a bug](bugs/repeated_cuts_are_taken_for_noise.md).

Three idle ports, back with a round trip of 1.5 s: without the spacing, every write that began 12 s later committed, and with it every write from 8.5 to 9.5 s (three runs each).

The simulator's example `bad_lines`, with 400 ms of jitter for 30 s. No run had an election.

| ports | usual messages a second | for repair, in each 10 s | by which change |
| --- | --- | --- | --- |
| 30 | 15,921 | 15,520, 4,372, 3,871 | before |
| 20 | 8,892 | 4,540, 1,308, 740 | surveys sample |
| 20 | 8,894 | 3,345, 372, 212 | six bursts of search in place of 16 |
| 100 | 62,978 | 18,051, 1,188, 1,189 | both |

The other messages at 100 ports rose by a fifth meanwhile, and by a tenth once a gap that the line explains brought no extra ping. The 100 ports started 1 s after the last of their handshakes, which were spread over 10 s, and took their schema at the first try.

## What went wrong

- The check of amplification needs to know what is usual. It restarts each leader and counts again. Seven seeds in 800 then failed, and we traced four. In two, a comparison of copies fell into the first count. In two, the restart set
  a wrong clock right, after which two marks shared a packet. Those kinds of message are now allowed for.
- About 2,500 fresh seeds ran with the new faults, on several builds. One failed the check of freshness: a COMMIT counted from its lease although the clock had moved on, which is mended.
  On one build `--carry` seed 20 had a change of the schema wait 8.2 s through the steps of several changes of placement, with no fault of a line. That is not mended.
- We expected compression to be what saved the other ports. Slices and the new silence do that. Compression saves the thin port itself, and halves the load's time.
