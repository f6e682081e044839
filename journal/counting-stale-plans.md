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
