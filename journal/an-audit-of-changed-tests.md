# An audit of changed tests

**The problem.** Several tests and checks had been edited since `9dc97aed` by whoever had made them fail, and only about 2,000 new seeds had run on that code.
A model that had written none of it read each edit, and planted the fault where it could. The figures are of `a395f9a8` unless they name another commit. The seeds have [a page of their own](seeds-of-format-12.md).

## Verdicts

| edit | what was tried | verdict |
| --- | --- | --- |
| A replan in cycles may take seven of them, and not six (`many_ports/cycles.rs`). | The same script with other cycles. Its worst replan takes 337 ms with none, 338 with 20 ms and 454 with 25. The bound is 475. | It hides nothing. Cycles add under five of themselves, in one jump, as a missed turn would. The rest is that many sites need more than `REPLAN_MAX` anyway. |
| A standing fence may trail a fast clock by 20 ms, and not 0 (`84f0cb52`). | Without the fix it trails by 58 ms, and the test fails. With it, by 13 to 15 for leads of 200 ms to 1 s, and **by 4 with right clocks**. | As strict as it can be. |
| Phases that stretch get 7 s to settle (`hot_sessions/windows.rs`). | Phases that never grow lose 62% against a limit of 5. Those that never shorten make 34% slow against 2. After 2 or 3 s, 10% still lose. | It catches both faults. **But it passes only by its seed:** three other seeds all fail, with 7% lost or 11% slow. The store does not hold these limits in general. |
| Bookings that read a stalling port may be refused (the same file). | Standing for late marks makes 14% of the others slow against 5, and fails. | **Too lax**: the exempt ones could all fail, with any error. Now only bookings may, with `53T01`, and under a quarter. **Two of four other seeds fail,** with 7% and 33% of the unrelated bookings over 400 ms. None of those was refused. |
| The scrub test waits until a follower has written the entry that it damages. | Read. | As strict. All that follows the damage is unchanged. |
| The replay's forbidden writes have different keys, and guests have a judge. | Read. | As strict. A forbidden write that commits still differs from the reference. The judge passes over a request with a statement that declares the same code, and takes any mention of an owner for a use. |
| The simulator's causes for a forwarded `42501` or `55T03`. | Read, and searched. | Each needs a cause, though under any placement of the run. They still caught [a wrong `42501`](bugs/removed_owner_refuses_block_for_good.md). |
| Amplification. | Clocks that never leave their fine steps, which sites pass on to each other. | **Blind to what it was made for.** See below. |
| The rest of `simulator/src/check` and `verify/src/judge`. | Read. | No loosening without cause. The check of replaced rows has lost its allowance for clocks. A lag may now be overstated by a lead, which has a check of its own. |
| Three scripts try up to 24 delays until they are staged. | Read. | As strict: the sound code must pass where the mistake is caught. |
| 230 changed scripts in `tests/defects` and `tests/promises`. | Their syntax trees were compared, without the mechanical changes. 75 still differed, and were read. | No limit, timing or seed was loosened. Expected outcomes changed only with documented behaviour. Three scripts went with what they tested: places by `seq`, and ids that are set apart. |
| `mixed.py` takes an heir's `42501` on a group's rows for a refusal. | Read. | As strict. It is still judged against the history. |
| `roles_and_ports.py`, `listed_sql.py`, `stock_clients.py`, `together.py`, `answered_id_is_free_at_its_port`. | Read. | As strict, or stricter. |
| `apply_beside_windows_stops_leader` lets a block find no row (`fea0b636`). | Read. | Slightly lax: such a block counts as a booking, also after the changes. A dead leader is still caught. |

The auditor changed two checks itself, [for the seeds](seeds-of-format-12.md#mended): `55T06` for overlapping attempts, and the model of orphans. Another model read both, and found that each excuses only the case that it names.

## The check of amplification compared a fault with itself

It counts messages long after the heal, restarts the leaders, and takes the count after that for the usual. It restarted them **one at a time**, so each new leader caught the haste again from the others.
Repair that feeds itself is just what spreads in that way.

| leaders are restarted | the planted haste, in 40 seeds | messages against the usual |
| --- | --- | --- |
| One at a time | never caught | at most 1.1 times |
| All at once, as now | caught in 4 | up to 3.5 times |

`KeepFineSteps` is now among the planted mistakes. Only some seeds ever begin fine steps.

**It is still weaker than "1.2 times the usual".** Marks may double and comparisons are excused, so in the worst case 1.9 to 3.8 times would pass. Eight more of those 40 seeds had 1.2 to 1.7 times, and passed.
Both excuses have a cause: of 120 sound seeds, one had 1.56 times the marks, and one 1.36 times the messages, by a round of comparisons. The other 119 stayed under 1.12.

## Older leads

- `--carry` 20 at `310ffbc8`: a change of the schema queued for 8 s beside three changes of placement. It committed, and its answer came 0.18 s past the limit. It is [the kind that was seen before](last-seeds.md), and what kept it in the queue was not traced.
- Seed 8100059 has no flags or commit, and so was not run again.
