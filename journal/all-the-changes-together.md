# Blocks, cycles and the door, timed together

**The problem.** [Windows under strain](windows-under-strain.md), [a statement's shorter path](the-layers-of-a-statement.md), [cycles](cycles.md) and [holding back](../docs/overload.md) were each timed on a few cores, or in single runs.
Three questions were left: what they give together, whether the falling limit on passes should have stayed, and whether [the worse figures on separate machines](pushed-to-the-limits.md) were the build's fault.

All runs are of plain builds on 32 cores, for 6 s after 6, in turn with what they are compared with. Times are a booking's p50/p99 in ms. The invariants held in all.
`dense` offers about 42,000 bookings in that time at 25,000 a second, and 25,000 at 15,000. `world` had 2 million records and 10,000 terminals.
*Lost* is the core-seconds that the host withheld from a run of about 25 s. **On a machine this full, that decides more than the build does.**

## Together, on a quiet host

The newer build is `c4424f16`, which still had the falling limit. No run lost more than 8.

| | `5578debd` | `c4424f16` |
| --- | --- | --- |
| `function` | 3.4/8.2, 3.3/8.9, 3.1/8.0; 642 to 661 µs | 3.7/11.4, 3.1/9.8, 3.4/9.0; 633 to 691 µs |
| `orm` at 15,000 | 205/385, 203/384, 204/351; 2 to 7 refused | 200/335, 197/333, 197/332; none refused |
| `orm` at 25,000: refused | 18,421, 18,082, 18,812 | 8,822, 6,983, 6,655; 953 to 962 µs |
| `orm --counters` | 565/never, 18.5/118, 137/never; up to 4,274 refused | 13.8/60, 11.0/41, 10.5/41; none refused; 850 to 891 µs |
| `world` at 5,000, once | 3.8/32; 3,254 µs | 3.4/10.2; 2,751 µs |
| `world` at 15,000, once | 30/139; 1,835 µs | 10.8/26; 1,531 µs |
| `world` at 25,000, once | 19,068 done a second; 2,239/5,771 | all done; 27/128; 1,064 µs |

**`function` has gained nothing, and its p99 was 0.9 to 3.2 ms worse in each pair.** We have not found which change does that.

## The falling limit, and ports that stall

These are `56896e5f`, and that with `cc7815e6` reverted, on a host that came and went. For the stalls, all nodes of a hub and of a small port were stopped for 20 ms in about every 100.

| `orm`: refused (lost) | `5578debd` | `56896e5f` | with the falling limit |
| --- | --- | --- | --- |
| at 25,000 | | 2,623 (0); 6,434 (0); 17,619 (47) | 3,629 (0); 7,066 (17); 24,336 (59) |
| at 15,000, with stalls | 5,670 (43); 4,551 (47); 149 (2) | 0 (0); 0 (0); 97 (29) | 125 (0); 319 (19); 1 (0) |

- **The limit stays out.** It was no better in the one fair pair at 25,000, and worse with stalls.
- **Stalls do not make the newer build worse.** It had 200/340 and 203/343 when nothing was lost, against the older one's 209/821. The older one's other runs lost too much to compare.
  So this does not reproduce what separate machines showed. Only both builds on the same machines will settle that.
- In the run at 25,000 that refused fewest bookings, over 1% of the cancellations and replans were refused too. That was so in none of the other five.

`world` at 25,000 on that host had 26/314 with none refused when nothing was lost. Its five other runs lost 10 to 27, and refused 1 to 11% of the bookings. The older build refuses none there, and falls seconds behind instead.

## Against the last release

`9dc97aed` and `0a6e6424` in turn, at 25,000 a second, each with its own `bench`. The later one has no huge pages, and a lead that allows for cycles. The release's first `function` and `orm` lost 71 and 35, and no other run over 3.

| | `9dc97aed` | `0a6e6424` |
| --- | --- | --- |
| `function` | 5.7/53, 3.4/10.3, 3.3/9.2 | 3.1/7.1, 3.2/7.7, 3.3/8.2 |
| its CPU, µs | 672, 595, 588 | 627, 647, 660 |
| `orm`: refused | 23,550, 18,710, 20,265 | 7,407, 3,646, 4,768 |
| its CPU, µs | 1,659, 1,332, 1,378 | 916, 923, 932 |
| `world`: done a second | 15,405, 15,366, 11,761 | 24,948, 24,933, 24,825 |
| its bookings | 5,063/12,059, 3,965/10,215, 9,052/never | 24/88, 23/649, 25/never |
| refused | 74, 26, 227 | 0, 66, 669 |
| its CPU, µs | 1,950, 1,901, 2,579 | 1,019, 1,013, 1,033 |

**A call on `dense` takes about a tenth more CPU than the release's,** for a p99 that is 1 to 2.6 ms better. And `world` refused up to 1.6% with nothing lost to the host. [Later runs did not reproduce the tenth](a-tenth-more-cpu.md), and the refusals were not traced here.

## What stands in the way

| target | the measurement |
| --- | --- |
| `orm` at 25,000 | A turn at the hottest row takes 12 to 17 ms on the full machine, and must take under 7. The servers and the driver use 26 of 32 cores, in bursts. |
| `function` in 450 µs | 650, of which the skeleton with the same threads has 255. [Neither pages nor the compiler](the-build-and-its-pages.md) give any of the rest. |
| `world` at 25,000 in 800 µs | Over 1,000, which leaves the machine no slack for its host. [Cycles](cycles.md#what-limits-it-now) has the shares. |
