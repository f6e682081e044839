# A flight recorder, and the stalls that it showed

**The problem.** Long runs had slow seconds and bursts of refusals with no known cause. Metrics are too coarse for a stall of 200 ms, and by the time that anybody looks it is over.

## Options

| | |
| --- | --- |
| Log each slow operation where it happens | Rejected. A paused machine makes every operation slow, and an operation that hangs logs nothing. |
| Trace every event into a ring | Rejected. It costs something for each transaction, and still has to be interpreted. |
| **A stopwatch for each thread, read by another thread** | Built (8dccf25). |

The core, log and store threads each note when a piece of work begins and ends. The recorder's thread reads those every 50 ms, so it also sees work that has not ended. It adds the kernel's count of the core thread's time
on a core and waiting for one, and the core's view of its peers. If the recorder itself wakes late without having waited for a core, the process was paused. [docs/monitoring.md](../docs/monitoring.md#stalls) lists the causes.
Its own cost in CPU was not measured.

## What it showed

- **A calm run** of 330 s, at 12,000 transactions a second on three virtual machines, with the limit lowered to 40 ms. Bookings had a p99 of 17 and a p99.9 of 32 ms. The 42 nodes recorded two stalls under load, both of the client
  threads, of 42 and 54 ms. Around the longer one the host was taking time from that machine. So this run did not reproduce the old slow seconds. It was short, at half of peak, and its data fitted in memory.
- **Overload.** Tasks waited a second for a client thread while shedding saw nothing. [That was mended](overload.md#refusing-at-once-and-keeping-the-rest-fast).
- **Capped disks.** The records showed slow syncs with every peer answering, so the elections that followed were [our own doing](sick-port.md#what-only-real-disks-showed).
- **Turns that neither ran nor waited for a core**, for 60 to 200 ms, only on overloaded machines. I suspect a lock held by a thread that has lost its core, or the host. That is not confirmed, and not mended.

At first it also reported silent sites that were well. Two leaders with little to say each ping at every other heartbeat, so an answer may be 200 ms apart from the last, and I had allowed 100.
