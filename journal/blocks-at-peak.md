# Why bookings in blocks collapse at peak

**The problem.** On `dense` at 25,000 a second, `bench --style careful`, `orm` and `locking` had booking p99s of seconds, or never finished.
The suspect was the hot row, for which all blocks queue. That is half of it. The other half is CPU, and the two feed each other.
**The targets of 25 and 250 ms are not met.** [Windows](windows.md) came later.

## The limits

The busiest port has 16% of the traffic, and its busiest voyage 12.3% of that: 138 bookings and 98 cancellations a second on one row.
The four plans that such a booking reads change about 44 times a second, and the partner's `free` about 100 times.

| | `careful` | `orm`, `locking` |
| --- | --- | --- |
| round trips of a try that books | 11 | 12 |
| retries for each booking, measured | 0.1 | 0.4 at 18,000 a second |
| round trips a second in the whole mix, against 25,000 with functions | about 95,000 | about 125,000 |
| a retry had the row for | a sync and 10 round trips | a sync and 11 |
| it needs the row for | nothing: `free = free - 1` shows it no value | a sync and 5, from the read of `free` |
| the share of the time in which the row can serve | all | about half, at the first or last port of the order |
| so a turn may take | 7 ms | 3.5 ms |

A block that reads a partner's exact row can commit only at its site's turn, and a port at an end of the order has one in every other phase.

An idle machine makes a round trip in 0.15 ms and a sync in 2, so the row would just keep up. But the round trips themselves fill the
machine: the servers took 960 to 1,570 µs a transaction, which is 24 to 27 of the 32 cores, and the driver 3 more. A cancellation, which is one
round trip and one sync, then had a median of 22 to 33 ms. At that speed we estimate a tenth of a second for a turn, so the row serves about ten blocks a second.
Its line takes up the port's terminals, leases run out, and the retries add load. Running SQL was under a tenth of the samples in a
profile of a slice, though many of its stacks were cut short. A slice of four ports with the busiest at its real rate, and cores to spare,
did not collapse at all: `careful` had a p99 of 12 to 14 ms in each of its last five seconds, and `orm` 157 to 206. Over the whole window they had 61 and 403.

So the row's limit can be raised, but the targets need the machine to stay well below saturation. For `orm` that means about 200 µs for a round
trip with everything else included, and it was over 300.

## What was changed

| change | what it saves | shown by |
| --- | --- | --- |
| A retry does not queue for a row that it writes **blind**, and leaves it open to other writers. | `careful` has no line at all. | `retries_that_write_a_row_blind_...` |
| A crowded row is **deferred**. Up to four retries get leases on all else, and each asks for the row at the statement that shows it. | 6 of 11 round trips of each turn, for one more request. Blocks that find their slot taken never have the row. | `retries_begin_while_another_has_...` |
| `FOR UPDATE` sends what its client has seen, and gets no turn if that has changed. | The sync and the message that a doomed block spent with the row. On a hot voyage most first tries are doomed. | `a_block_that_has_lost_already_...` |
| A line that has outgrown its row refuses newcomers. | The terminals that waited 5 s and then lost. | `a_row_with_too_many_lockers_...` |
| New work is shed before blocks under way and their retries, and every statement counts toward a late probe. | A refused COMMIT wasted a dozen round trips. | `blocks_under_way_are_shed_last` |
| A lease's entry is hurried only if a block waits behind it. | Up to one log entry for each retry, and the site can gather again. | Not measured. |

None touches what COMMIT checks. A last try still gets all its rows from the start, so the bound of three tries rests on what it did before.
A second try can now lose if a blind write's count changes.

The first five together, on a quiet machine with 32 cores. Each figure is one run of 8 s after 7, and they were not measured one by one.
"Before" is `207bfcf5`, which has self-clocked entries but neither the thrifty quorum nor the short path for calls.

| style, offered a second | | done a second | bookings done | booking median, ms | refused in 8 s | cancellation median |
| --- | --- | --- | --- | --- | --- | --- |
| `careful`, 25,000 | before | 24,622 | 6,704 | 96 | 2,353 | 31 |
| | after | 25,373 | 7,307 | 111 | 613 | 33 |
| `careful`, 60,000 | after | 20,810 | 5,283 | never | 230,671 | 12,837 |
| `orm`, 18,000 | after | 17,528 | 4,618 | 228 | 4,324 | 22 |
| `orm`, 25,000 | before | 17,353 | 3,070 | 6,574 | 24,264 | 758 |
| | after | 18,686 | 3,125 | 8,839 | 39,973 | 181 |
| `orm`, 45,000 | after | 15,917 | 2,730 | never | 169,294 | never |
| `locking`, 18,000 | after | 17,182 | 4,332 | 334 | 3,695 | 27 |
| `locking`, 25,000 | before | 17,307 | 3,076 | 7,291 | 23,158 | 791 |
| | after | 18,626 | 3,059 | 7,836 | 32,840 | 135 |

A refusal counts as an endless wait, so `careful`'s p90 shows its gain best: 3,242 ms before and 537 after. For the others the gain is in the rest of the
mix, which no longer waits for terminals. Their bookings are no better off while the machine is saturated. At 2.4 times its best, the cluster did 82%
(`careful`) and 85% (`orm`) of that, and 59 to 72% of its best in bookings. Answers took seconds there, counted from when they were due.
So the mark for overload is missed too.

## The second attempt

[A turn no longer has a sync in it](handing-over-a-row.md), and two faults of the leases are gone. With free CPU the hot row now keeps up while a client's round trip takes under about 1 ms.
**On 32 cores at peak it takes several**, so the targets are still missed. These are single runs of 5 or 6 s on `dense`, with plain builds, on a quiet machine. Times are in ms.

| style, offered a second | build | done a second | booking p50 / p90 / p99 | cancellation p50 | refused | servers' µs a transaction |
| --- | --- | --- | --- | --- | --- | --- |
| `wide`, 25,000 | `7c3033ae` | 25,265 | 173 / 404 / 502 | 46 | none | 599 |
| `mixed`, 25,000 | `7c3033ae` | 25,013 | 7 / 21 / 72; replans' p99 1,330 | 7 | 2 with `55T02` | 578 |
| functions and `bulk=0.1`, 25,000 | `7c3033ae` | 25,059 | 10 / 28 / 59; wide writes' p99 495 | 10 | none | 627 |
| `careful`, 25,000 | with the handover | 25,031 | 56 / 156 / 520 | 22 | none | 787 |
| `careful`, 60,000 | the same | 24,105 | 9,339 / never | 5,861 | 111,994 | 1,034 |
| `locking`, 20,000 | the same | 16,691 | 5,046 / never | 116 | 8,078 | 1,301 |
| `locking`, 25,000 | the same | 18,332 | 8,626 / never | 229 | 19,285 | 1,293 |

So 25 wide writes a second get nothing refused, but they do cost the bookings' tail. `careful` has no line, and its median of 56 ms says that a round trip took 3 to 4 ms.
On a third host it had 149 / 598 / 2,572 and 83 refusals, where a guided build on a fourth has had a p99 of 57. So at peak it stands at the edge of the machine. We have no pair of runs on `dense` from before and after these changes.
With four ports side by side there was no difference while cores were to spare (6 / 10 / 20 and 21). On three cores each, at 6,250 a second, two pairs gave p99s of 6,021 and never before, and 366 and 770 after.

**Two causes are in the client threads.** A node that shares 32 cores with 41 others has one such thread, and with `orm` each of the busiest port's must answer about 6,700 statements a second.
That is 150 µs for each, whatever the other cores are doing. And a block's statement that waited for a partner's row ran all the block's statements again on every new view, hundreds of times a second.
So the later the clocks, the more waiters, and the slower the round trips that make the clocks late. Such a statement is now [woken only by its copy](waiting-reads.md), or after 50 ms.

`orm` on `dense` and 32 cores, one run of 5 s each, from one plain build with switches. That is `02d1bbf9` with the waiting reads, so it has no shares of cores.

| | 15,000: booking p50 / p90 / p99 | refused | 25,000: done a second | bookings | their p50 | refused |
| --- | --- | --- | --- | --- | --- | --- |
| waiters run on every view | 97 / 916 / never | 282 | 21,526 | 4,246 | 1,584 | 10,102 |
| **woken by their copy**, as now | 68 / 403 / 943 | 1 | 22,350 | 4,880 | 756 | 7,344 |
| that, with two client threads a node | 60 / 317 / 692 | none | 21,010 | 3,859 | 2,460 | 11,517 |
| that, with stricter shedding instead | 62 / 410 / 1,487 | none | 23,815 | 5,883 | 337 | 4,965 |

So the single thread was a wrong guess: a second helps only while cores are to spare, and it made `careful` worse at peak too. **The limit is the machine.** `orm` takes 1,000 to 1,100 µs a transaction in the servers and 150 in the driver,
which at 25,000 a second is 29 to 31 cores. Round trips stay under a millisecond only with far fewer in use.

**The stricter shedding is not merged.** While a node sheds, it divides the wait that it allows by the statements of an average transaction. And with 256 lockers at a site, any line of 16 or more may refuse.
It is commit `cadcaf44`, which still has its switches and no test. One run shows a fifth more bookings and a third fewer refusals, from the two together. Refusals still took 5.9 s at p99, against a mark of 1. It is the next thing to finish.

Beside three analysts at the busiest port, at 3,000 a second, that port's bookings had a p99 of 11 ms and the others' 8, with none refused. An index build's figures were lost.

**Beside a noisy neighbour.** Eight runs fell on a host that kept our cores waiting for 3 to 18 core-seconds each second. `exact` held under the mildest of that, with a p99 of 264. Under twice as much, `wide` had 630 refusals with `55T02`
while its lanes changed, and then held at 500. `mixed` tipped over and stayed so: 18,588 done, 22,238 shed and 1,970 with `55T02`. Every style in blocks collapsed, `orm` even at 15,000, before and after the handover.
The tipping is thus reproduced, but we have not found its feedback.

## Not built

- **Shedding new blocks when leased retries lose.** That is the best sign of wasted work: `orm` had 1.3 retries for each booking at 25,000. But a client that
  goes on to other rows after `40001`, or that pauses in a block, gives the same sign on an idle node, and pgbench leaves at its first `53T01`.
- **Waiting at the statement that reads a partner's row**, to save the doomed first try. Every booking would then need one more request.

## Left

A node with a small share of the traffic hardly sheds, since 200 statements seldom begin while its probe waits. A leader that is itself the limit
has no way to tell the client threads to refuse new blocks. Nothing was changed for `wide`, `mixed` or the three regimes of clocks, and wide writes
were not run down a deep tree.
