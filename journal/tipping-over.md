# Three workloads that tip over

**The problem.** Other businesses' traffic tipped over at peak with no fault. [`workloads/overload`](../workloads/overload/README.md) has one of each kind, and checks every answer. No answer was wrong in any run.
The aim was a p99 under 500 ms with nothing refused. **Hot rows of groups meet it. Wide writes now hurt mostly themselves. Conflicting bookings miss it.**

The slice is five ports of three nodes on three cores, with the driver on a fourth. Each figure is one run, and times are in ms.

## Wide writes: `tariffs`

Three loops fed each other.

1. Wide writes filled their leader's queue, and it then refused whatever came, mostly bookings.
2. **A tide waited for that whole queue,** for up to 600 ms, although nobody needed the tide. The next port did the same, so the ports below trailed by 2 s, and their bookings got `55T02`.
3. Nothing told a writer that its holders could not keep up.

Now wide writes have [a door](the-door.md) of their own, a tide waits for 32 of the queue, and a holder's pings say when work queues there. The writer heeds that only while it writes thousands of such rows a second.
A thin line is no such sign, for [the earlier reason](slow-is-not-lost.md#pings-pass-large-messages).

| three times a load that nearly fills the slice, for 5 s | bookings refused | of those, `55T02` or `57014` | bookings' p99 | copies' age, p99 |
| --- | --- | --- | --- | --- |
| no door | 8,006 | 1,989 | 3,346 | 2,355 |
| a door for each kind, which went by its own answers | 5,048 | 25 | 2,068 | 1,836 |
| which went by all answers, with signs that lapsed | 9,181 | 2,443 | 2,556 | 2,799 |
| signs that stand, and a tide that waits for 32 | 2,533 | 0 | 812 | 956 |
| and wide writes take no place at the site's door: two runs | 4,133; 1,458 | 65; 0 | 1,839; 1,103 | 1,447; 1,080 |

The two changes of the fourth row were not run apart, and the holder's sign was not run by itself. Most of those refusals are in the first two seconds: the leader's queue is first come, first served, and a second of wide writes gets in before the door closes.
Running the others first at the leader would end that, and is not built.

On 32 cores, 14 ports were offered 25,000 a second, with about twice the wide writes that two leaders can do. With no door 13,775 bookings were refused in 8 s, and copies were 1,482 old at p99.
With it, in a later batch, **none was refused, their p99 was 260,** and copies were 428 old. 197 wide writes were done each second, against 194, and the rest refused.

## Hot rows of groups: `pools`

At 25,000 a second on 32 cores bookings took 171 and 401, with none refused and with the door idle. On the slice, four times the usual load took 450 and 830, and was well a second after. It never tipped, so nothing was changed for it.
Copies were up to 940 old at p99 in both, which is close to the second at which writes are refused.

## Conflicting bookings: `alliances`

Every port reads every other's exact rows, so one cycle passes through all, and their batches run one after another. [The period](tides.md#on-32-cores-the-batches-are-on-the-critical-path) is the chain's length over 1 - c, where c is the share
of one core that all the batches take together. **That is the feedback, and it tips while every leader is idle most of the time.** A booking low in the order also waits for its clock to pass the moment at which it came, so it waits about two periods.
On the slice, at a light load, the top port had 62 and 187, and the lowest 347 and 578.

| four times the usual load on the slice | bookings a second in the surge | their median | refused |
| --- | --- | --- | --- |
| no door | 8,000 offered, and queued in the driver | 760 to 2,640 | none |
| holding back a crowd that waits over 500 | 3,100 to 4,000 | 1,000 to 1,880 | over half |
| the same, over 1,200 (kept) | 6,300 to 7,000 | 2,370 to 4,280, mostly in the driver | a fifth |

The limit of 500 failed twice over. The timetable keeps a long period for many seconds, so the waits did not fall with the load. And the ports at the top never waited long, so only those at the bottom gave way.
Two lanes were worse at a light load: 347 and 753, against 178 and 532.

On 32 cores, 14 ports did 11,428 of 12,500 bookings a second, in 974 and 2,516, with 8 of `55T02`. With the limit of 500 they did 4,950.

**What stands in the way** is the chain, which is 341 long on `dense` before any work. No limit at the source gets two periods under 500. It would take turns that wait only for a voyage's own allies, or second runs that cost next to nothing.
