# Why plain bookings wait in `mixed`

**The problem.** In `bench --style mixed` the plain bookings had a p99 of 61 to 86 ms, against a target of 40. **It is still missed.**

**It is no hot row, lease or want of CPU.** The simulator, where CPU is free, has 60 too. On real nodes, 48 of the slowest bookings' 58 ms were spent behind a partner's late fence.
One booking in 28 also replans its voyage. That *spanning* write commits at its site's stop, and a booking elsewhere that reads the plan cannot run until the write has crossed the link.
One plain booking in twenty meets such a fence.

## Each change

The `freight` example on `dense`, with `--rate 13750 --exact 0.107 --spanning 0.036 --lanes true`, for 3 s after 3, with one seed. Times are in ms.

| | plain bookings' p99 | spanning writes' p50 / p99 |
| --- | --- | --- |
| as it was | 60 | 594 / 754 |
| **A booking that meets the same fence again takes no turn.** Any packet of the writer woke it, and it then waited for its own site's next stop, and not for the lift. | 56 | 592 / 755 |
| **And a spanning write takes the phase in which its site's stop is later,** while clocks stay at their stops. A fence holds up only the sites whose stops follow its own. | 48 | 656 / 823 |
| as built, with two seeds | 46; 47 | 646 / 824; 643 / 808 |

**On real nodes the gain is less clear.** At 14,000 a second on 26 shared cores, three runs in turn had 44, 53 without, and 48. At 25,000 on 32 cores, two runs had 75 and 76, and one without had 109 while its host withheld cores.
An earlier build without them had 61 on another host. These were runs of 4 s.

**It costs** a spanning write half a phase on average, while exact reads are frequent at its site.
Both tests in `lanes/spanning.rs` fail without these: bookings then take 96 ms and not 77, and 77 and not 3.

## What failed

| tried | plain bookings' p99 |
| --- | --- |
| Keep the turn, but also wake at the lift. | 60, as it was |
| Send the stream through no relays. | 60 |
| Have no clock be late for the turn of a transaction without a fence. | 55 against 56, and 45 against 48. Exact bookings' p99 went from 380 to 404. |

## What stands in the way

A booking that comes just after a stop waits for a whole link, which is 47 ms on average and up to 75. With each traced wait cut to what its link alone explains, 1.5% of the bookings still took over 35 ms, before the second change.
So 40 is about the floor. The rest is writers that commit late, since their clock stood at the stop before, or they waited for another's fence. The busiest ports are in the middle of the order, and gain least from choosing a phase.
