# The rules as pure functions, and the scheduler in parts

**The problem.** Safety rests on two small rules, but nobody could point to them. The read rule was a method of the frontier, mixed
with the choice of whom to blame. The write rule was a method of the fence table, mixed with the choice of which fences to ask for.
`Scheduler` was one type spread over five files, each of which could change any field. A transaction's state had to be inferred from
the queues that it was in. [Lanes](lanes.md) would change both rules and double the states, so this came first.

## Options

| | for | against |
| --- | --- | --- |
| Keep the rules where they are, and comment them | No risk. | Any later change of policy can still break them. |
| Check each commit again in a separate auditor | It would catch a policy bug. | Two versions of each rule, and twice the work on the leader's one thread. |
| **Pure functions, and a proof that a commit needs** | One version. The compiler rejects a commit that has not been through the write rule. | The rules need their inputs as plain data. |

I chose the third (`core/src/rules.rs`, 9654cf0). `write_rule` is the only code that can make a `Covered`, and a commit takes one.
The read rule has no such token, since a run makes hundreds of reads. An assertion at the commit stands in for it, in release builds too.

The scheduler now only joins parts that own their state and do not know it: the open transactions, execution, prefetching, admission,
row queues, and one judge for each lane. A transaction has an explicit state, and `Transaction::enter` asserts each step.

## How I knew that nothing had changed

A simulator seed is a trace of every message and disk write. Seeds 0 to 299 gave the same combined hash before and after the
reshaping. That is much stronger than passing tests, since one message in another order changes the hash.

## What went wrong

- **A new assertion was false.** I asserted that a run commits only above every version that it read, and put that before the
  cases in which nothing commits. A long optimistic run that had timed out could trip it. Seeds found it within half an hour.
- **The scheduler grew back.** With the late lane it reached 740 lines, because each lane's judgement was still its method. The split
  into `early_lane.rs` and `late/lane.rs` should have come before the second lane was written.
