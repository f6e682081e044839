# The table of bad lines

The third part of [bad lines](bad-lines.md). All its targets were run together for the first time, over real TCP, and what missed was traced.

## Many cut links

`verify` on 20 ports broke "what a fault does not touch goes on" with 90 links cut. [We had guessed](cycles.md#checks) that the only detour was too long. **That was wrong.** The logs showed that
it worked once it was found, and that finding it took 2 to 5 s. `verify` cuts the links one by one, so each cut ends the detours that had just been taken. Three things then went wrong.

| cause | change |
| --- | --- |
| A link whose detours kept ending looked noisy, and the budget of bursts was empty. Either slowed the search to five tries a second. | A link that has been down for 2 s is sought in haste whatever its gaps. Haste no longer needs a burst. |
| Ways were tried least recently first, so the one that had answered last time was the last in line. | A site's tries are forgotten once it is found. |
| Each lost site was sought through all the near relays before any far one. | Relays that serve another cut link go first, and then those that have been tried least. |

The simulator's example `troubled_network bridge` does the same to 20 ports. Just after the last cut, 27 and 35 holders were out of reach, and the last was found after 3.3 and 2.5 s.
With the first two changes and the relays that serve, the same two seeds had 4 and 8, and took 0.5 and 0.8 s. The worst of four seeds took 1.5 s. The three were not measured apart.

## A starved port

[On 100 machines](pushed-to-the-limits.md) a port with most of its CPU stolen had its packets quadrupled. `troubled_network starved` stops all of a port's nodes again and again, with 40 ms in between.
Each neighbour took the gaps for a bad link, and searched and surveyed.

| option | why not, or why |
| --- | --- |
| Learn the noise sooner, from fewer than four lapses | A link that is cut twice would be searched late, which [was a bug](bugs/repeated_cuts_are_taken_for_noise.md). |
| Smaller budgets | They are for each site, and a port has many neighbours. |
| The leader says in its pings for how long it keeps standing still | Chosen (`contacts/stalls.rs`). It alone knows. Only searches and surveys go by it, and only from the second stall in 2 s. |
| A first search probes only the leader that was last heard, and not all its site's nodes | Chosen too. It halves the first burst. |

Messages a second on that port's own line, in the first 5 s and the third 5 s. About 920 are usual.

| it stands for | before | its pings say so | also from 100 ms, and only the leader is probed |
| --- | --- | --- | --- |
| 100 ms | not run | 2,175; 1,190 | 1,330; 889 |
| 150 ms | 2,451; 1,347 | 1,658; 1,076 | 1,469; 1,067 |
| 400 ms | 2,716; 1,982 | 1,849; 1,503 | 1,780; 1,500 |

What is left at 400 ms is pings to all three nodes, and the followers' answers in their leader's place. Those keep the other ports writing if only the leader is starved, so they stay.
**The cost:** a link that is cut while one end keeps stalling is searched later, by the length of a stall.

## A return over a very long line

The logs of a return with a round trip of 1.4 s showed repair feeding itself. The connections come up one by one, so the first carried probes for all the others. Each detour was then given only its *planned* round trip,
and replaced, with everything sent twice into connections that were still in slow start. With a detour in place the leader's late echoes no longer counted, so it handed over, twice.

A link that is heard again after 2.5 s now has 2 s to echo before any detour is sought or taken, and so has the whole line if all its links were out. An echo that shows no more delay than before ends that at once.
A detour's chance also allows for the delay on its first link.

That ended the handovers, but the port was still back only after 12 s, where 2 s and six round trips are under 11. **The rest was in how we dialed.** A dial's first try was patient, so its first packet was repeated through the outage.
As we recall Linux's rule, a connection whose first packet was repeated twice begins with one segment in place of ten. That would cost three round trips, and it fits what the change gained, but we did not look at the window itself.
Now three tries are under way at once, and each ends after 1.95 s, before its second repeat. A patient one joins them later, and yields to them.

Each row is one run on `dense`, on four cores of a busy machine: down for 3 s, and back 675 ms slower each way. The times are from the return to the port's last refused booking, to about half a second.

| change | back after | kept |
| --- | --- | --- |
| No detours on a returning line | 12.2 s | yes |
| Also: all of a long line's first round trips go in slices, and so are compressed together | 11.8 s | yes, though that is within the noise |
| Also: the writer goes back in its stream when the holder says that it has heard nothing for 2.5 s, and does not wait for the gap | 11.1 s | No. It is one more guess, and the next row was enough. |
| Short tries, with the first two rows | about 10 s; 9.3 s | yes |

**A second drop was far worse than the first:** not back in 15 s. The connection had been made over the long line, and kept its patience of 7 s after the line was short again. So it outlasted the next outage, and TCP
then recovered from one segment. A leader's connections now shorten their patience when the pings show half the round trip. The second figure in the last row is such a drop.

## What went wrong

- Two clusters side by side on four cores made nonsense of both. In that run `verify` had one node's reads over 1 s old. Alone, it then kept every promise, in one run of three such episodes.
  Its margin is thin: beside the longest detours, the median read was 0.6 to 0.7 s old, and two ports still had a tenth of their reads over 2 s old.
- One trial ended its load a second after the fault, while the port was still behind. The check of the invariants that began 2 s later saw one booking go that its own terminals had not cancelled.
  We take that for a cancellation that was still under way, but did not prove it. Every run that waited for the recovery kept the invariants.
- The script of [the full disk](bugs/one_full_disk_stops_site.md) passed once by hand, and then failed in CI. A new folder was marked with format 12 only every half second, so an early stop could not be withdrawn.

## Where it stands

[The manual](../docs/lines.md#measured) has the method, and three runs on the plain build of `0ccc6dbd`. The backlog's size is what the same return brought over a line with no limit, in one run. A port counts as back once its last
refused booking has begun. Refusals that ended after the delay was lifted are left out, since lifting it reorders packets; the three runs had none.

| target | three runs | holds |
| --- | --- | --- |
| A thin return takes 1.5 times what its bytes need, the line carries 1.3 times them, and the others lose under 0.5% | 1.15, 0.9 and 1.05 times; 1.10, 0.97 and 0.97; none. Three ports with 4 MB at 4 Mbit/s took 1.33, 1.26 and 1.28 times. | yes |
| A load beside a thin line refuses under 1% | none | Yes. But marks still wait behind a load that does not compress, and nothing slows it. |
| Back in 2 s and six round trips, which is 4.5 and 10.8 s | 2.3 to 2.6 s, and 8.8 to 9.6 s | yes |
| Jitter: four elections among 16 ports, and a fifth more traffic | none; 11 to 13% more bytes, and 17% in the worst 10 s | yes |
| 100 ports start unaided | [In 2.9 s on 100 machines](full-size-again.md), in one run | yes |
| A slow port refuses under 0.5% of the others' bookings | none | yes |
| A booking that reads nothing of it keeps its p99 | Once it is steady. Over the 12 s it was 291 to 468 ms, from 10. | **not at the onset** |
| `status` says so, and why | each time | yes |

**What stands in the way.**

- When a line suddenly gains 500 ms, no echo comes for about a second, and a write needs one that is under 450 ms old from each eager peer. So it must wait or be refused, unless that promise goes. One run under `"carry"` had 405 ms too.
- [`slow_uplink_stops_plain_bookings`](bugs/slow_uplink_stops_plain_bookings.md) and [`overloaded_site_gets_others_refused`](bugs/overloaded_site_gets_others_refused.md) are open.
- An overloaded port refused some bookings for 8 to 14 s after its load had ended, all with `53T01`. We did not trace that.
- Two of the three thin returns had one election in the cluster. It refused nothing elsewhere, and we did not find out where it was. An earlier run with one, on a slower build, refused 0.13%.
- A detour was never replaced by a shorter one while it worked. [Now it is](bugs/long_detour_is_never_shortened.md).
