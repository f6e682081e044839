# The stops follow the map

**The problem.** In `mixed`, one booking in 28 also replans. The plain bookings' p99 was 87 to 166 ms on 32 cores, where `9dc97aed` had 67 to 79.

**The cause was [the order of the late stops](windows.md).** A booking that replans fences its plan from its site's stop on. If it meets the fence of another such booking, at an earlier stop, it waits a link for the lift.
So those on a hot voyage run one after another in the order of the stops, and the plain bookings that read their plans wait for that chain. The release's order follows the map, so the chain goes round the world once at most.
Sorting the sites by load made it zigzag.

## How we knew

The simulator's `freight` example ran `dense` with 13,000 writers a second and the shares of `mixed`. To change only the order, all loads were made equal, which keeps the map's order, and then to differ by under 2%, which sorts the stops.
Times are p50/p99 in ms, from one seed each.

| the stops | plain bookings | exact ones | those that replan |
| --- | --- | --- | --- |
| by load, and a search | 3/**129** | 213/480 | 633/917 |
| by the map | 3/**66** | 183/348 | 594/739 |

At 6,000 a second, where chains are rare, plain bookings had 34 with the stops by load. So a light run does not show it.

## Options

The *strain* is the planner's measure of how short of time the hot rows are, as its fourth root. The *path* is the sum of the links between neighbouring stops, in ms.

| order | strain | path | |
| --- | --- | --- | --- |
| The map's, as in the release | 22.4 | 304 | The busiest port is at an end, and can use only every other phase. |
| Any that swaps of two sites reach | 15.4 | 446 | |
| The same, with a path under 380 | 16.2 | 378 | It needs a bound that we could not justify. |
| **The map's, turned as a ring** | **16.9** | **277** | Chosen. It has most of the gain, and the search is deleted. |
| One order while blocks use windows, and another otherwise | | | It needs a choice among the sites, and a cluster may have both kinds of traffic. |

The swaps in those rows start from the ring, and not from the loads as the deleted search did.

## What stands in the way

**The ring has not run on real nodes,** for `mixed` or for `orm`. By the planner's measure the hot rows have a tenth less time than they had.

The target is 40. With free CPU and the map's order the p99 is 66, so it is the chain itself. It would take bookings that replan without waiting for each other's fences, which is not built.
