<<<<<<< HEAD
# Bookings that use a replaced berth plan

**The problem.** A replan is acknowledged at one port, and a booking that starts afterwards at another port still uses the old plan. That is
serializable, since the booking is earlier in the order, but it costs money.

With two lanes it should not happen: a replan commits a [lead](lead.md) ahead, and is answered when its own site's present has passed it. Every other
present is then past it too, if clocks and links are healthy. With one lane, a lazy holder is simply a link behind.

## Options

| | |
| --- | --- |
| Always run two lanes | On an acyclic graph every replan would wait for a lead, and no booking would gain. It also rests on wall clocks. |
| Make every copy of plans eager | Bookings that read a plan would wait behind its fences. |
| **Hold the answer until each holder says that it is past the write** | Only the replan waits. It needs no clock. |

The third is `await_holders = ["berth_plans"]` (491a2a5). Changes to the schema already waited in this way, so both now use one small type
(`leader/spreading.rs`). Each ping already says how far the writer's rows are visible at the holder, so there is no new message. A holder that is out of reach is
not waited for, and a slow one for 2 s at most, because the write has committed and can no longer be refused.

## Figures

From the simulator with free CPU, as in [lanes](lanes.md): the share of bookings with a stale plan, and a replan's median wait in ms.

| | lanes | stale | with the setting | replan, without and with |
| --- | --- | --- | --- | --- |
| cluster | two | 0.00% | 0.00% | 257, 411 |
| mutual | two | 0.00% | 0.00% | 290, 426 |
| dense | two | 0.00% | 0.00% | 772, 730 (the lead differed) |
| acyclic | one | 12.59% | 0.00% | 3, 169 |
| cluster, exact | one | 1.16% | 0.00% | 41, 195 |
| dense, exact | two | 0.01% | 0.00% | 817, 750 (likewise) |
| dense, three partners | one | 0.48% | 0.00% | 158, 452 |
| cluster, with exact and spanning bookings | two | 3.29% | 0.00% | 362, 297 (likewise) |

It costs about 150 ms, where the model gave 50 to 75. The model's holder reports its clock as it passes. Ours waits for the writer's mark to
arrive, and then for its next ping. A holder could say more, sooner, by leaving out the mark, but its read-only transactions might then still miss the write.
=======
# Counting stale plans and local writes

**The problem.** A booking may use a berth plan whose replacement has already been acknowledged to a planner at another
port. That is serializable, and no invariant of the final state shows it, but it costs money. `bench` had to count such
bookings, with the replan and the booking in different worker processes, and without changing what a booking does.

**Options.** Only the last was built. The others were rejected by argument.

| option | why not, or why |
| --- | --- |
| Compare `bookings.revisions` with the revisions that replans returned | It is the sum of four revisions, so one newer plan hides one older plan. Cancellations also delete the evidence. |
| Have the booking return its four revisions | That is exact, and would work on PostgreSQL. But it changes the transaction that is being timed. |
| **Ask for `tidemark.position` after the answer** | Positions are the serial order. A booking is stale exactly if a replan of one of its plans has a higher position and was answered before the booking was sent. |

The workers need no shared memory. Each notes positions, and times from the machine's monotonic clock, and the coordinator
joins them after the run. The method trusts the positions that the server reports, which `tidemark verify` checks.

**How many to ask.** Asking after every write adds 55 queries to each 100 transactions, which would distort the CPU
figures. So by default `bench` asks every replan and one in 32 of the other writes. A sample cannot show that there were
none, so `--every-receipt` asks them all. The same query fetches `tidemark.waited_for`, which gives the share of local writes.

**What it showed.** Development build, 600,000 records, 1,000 transactions a second, an 8 s window, `--every-receipt`. The
load average was 65 to 100 on 32 cores, so the times were of no use and are left out. The invariants held in every run.

| cluster and style | stale bookings | local bookings |
| --- | --- | --- |
| acyclic, `function`, two runs | 49 of 2,248 and 40 of 2,247, by up to 354 ms | 100% |
| the same with `await_holders = ["berth_plans"]`, two runs | none of 2,248 and none of 2,247 | 100% |
| cluster, `careful` | none of 2,190 | 100% |
| cluster, `orm` | 6 of 2,190, by up to 44 ms | 40% |
| cluster, `locking`, `lanes = "off"` | 13 of 2,190, by up to 95 ms | 43% |

Staleness grows with the rate of replans, so these shares do not carry over to 25,000 a second. On that busy machine
`locking` fell seconds behind its arrivals in five runs of seven at that rate, with lanes pinned off as well as left to the store. The cause
was not found, and it has yet to be measured on a quiet machine.

**Two meanings of local.** `bench` sees what a client sees: an empty `waited_for`. A replan in the early lane at a port
without eager peers has that too, though its answer waits for the lead. The leader's own count, in `status` and the metrics,
calls that write `early`. So the share that `status` shows is a little lower.

**A wrong guess.** The first test of the lanes on real nodes expected `berth_plans` to stay early. Its bookings only tested
`revision >= 0`, so replans changed no summary, and the store rightly made both tables late and every write local. The test's
bookings now record the revision, as freight's do.
>>>>>>> 80934c8 (journal: counting stale plans and local writes)
