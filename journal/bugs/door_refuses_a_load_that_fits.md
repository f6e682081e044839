# The door refused a load that fitted, and those who had not caused an excess

**Found by** runs at peak on noisy hosts, and [a hub that was stopped for half of the time](../builds-on-the-same-machines.md#calls).

**How it showed.** Calls with ids had 2.4% refused at the ordinary peak, `wide` 10 to 13%, and the stalling hub up to 41%. In a real surge, light writes were refused as often as the heavy ones that caused it.

**Cause.** There were four.

- The leader called 20 ms of work a queue, which every stall brings. The limit then shrank until the leader was mostly idle.
- Late probes of the client threads held back single calls, whose refusal costs those threads as much as their answer. So the sign stayed, and the limit fell to its least.
- A backlog that was being worked off counted as a lasting excess.
- One limit and one line served all kinds, and the leader's and the client threads' own shedding refused whatever came.

**Fix.** [One door](../one-door.md), which limits only the kinds that fill a stage, and only while that stage never gets to the end of its work.

**Siblings.** Transactions that other threads were running ahead were no queue to the leader, so up to 512 could wait there unseen. They now count once a job takes 40 ms.

**Cost.** In a surge, a transaction that is not held back meets a queue of 60 to 200 ms at the leader. Reads are no longer refused, so a flood of them slows its node for as long as it lasts.

**Test.** `crates/simulator/tests/overload`, and `workloads/overload/limits.py` on real nodes, which fails on the earlier build.
