# Seen or suspected, and not yet settled

This is the place for what has been seen or suspected, and has no script yet. The open bugs that have one are in the [README](../README.md#known-issues) and [the manual](../docs/known-issues.md).

- A forwarded block that only locks a row can get `40001` "lost a lock" with no rival, if another did so a few milliseconds before at another node: 3 of 12 back to back. By reading, its lock dates from its own node's view, which is before the owner's commit of the other. `d35c3701` did not check such locks.
- `retire --lost` once said six times that a site had no leader while it led. It did not repeat, and no log is left.
- Under `await_standby`, an heir with no standby answered repeats with `40003`, and named itself as lacking the write. A group's block that is repeated at a site outside the group gets `40003`, not `55T05`.
- **`simulate --sql --seed 3258` at `03f6e0a8`, and `--mixed --seed 1145` at `4ad443d1`: a block keeps losing.** The first is taken for [a cause that is fixed](bugs/second_try_loses_before_its_commit.md), but that seed was not run with the fix. The second was not traced.
- The long form of the simulator's test of overload fails [seed 105 of 120](one-door.md#what-the-simulator-asserts).
- **Two scripts of `many_ports` (slow disks; the last way cut) failed when only the order of the simulator's random draws changed.** The order was put back, and they were not traced. The later fixes of a detour onto a dead way and of a slow log may be their cure.
- **With `outages = "carry"`, a block lost three times with no fault** (`simulate --carry --seed 1766` near `de9fcf27`). The later fix of the last try's fence may be its cure.
- **Four of 15,000 seeds at `7c3033ae` failed, and have not been run again.** Two seem to be the checks' own errors, and those checks have been changed:
  - `--carry` 910010114, "committed after its eager peer was cut off". The peer had been suspended. The check asks the answering node, whose store had been set aside by then.
  - `--reshape --retire` 910014349, a feed. A standby's copy was being dropped when its port was lost, and the heir kept the feed of a row that had been deleted before that copy was filled.
    Its versions agree with that feed. The model counts such writes for holders only, and not for a leftover.
  - `--carry` 910002119: a change of the schema took 4.3 s, with a limit of 4.1, while a site lost its power.
  - `--retire` 910002918: a write at a site whose clock had stalled was refused only after 43 s. It looks like the queue at a removed site, above.
- **Two runs of `retire` passed their 40 s in the same minute**, at a load of 270 on 32 cores, both just after the command had synced its record. That looks like a stall of the disk. Three reruns of each passed.
- `up` exited with 1 once, in `heir_cannot_run_ports_bookings`, beside dozens of other clusters. Its message was not kept; the scripts now print it.
- One `apply` waited for rows for over two minutes under large writes and faults, and ended only after they had stopped.
- Some forms of ALTER TABLE and TRUNCATE pass where PostgreSQL gives `55006` for a pending deferred check. No orphan came of it: 20 changes of the schema were each tried after a pending insert and a pending delete, and none of the 40 committed.
- `retire C D --backup URL --accept --timeout 60` ran out of time at "Opening the rows" in two clusters at once, on a machine with a load near 300. Later runs ended, and no log was kept.
- **`every_promise_holds_while_fences_open_and_close` fails on an overloaded machine**: once at a load of 200, and six of twelve runs failed or did not end at a load of 500. At ordinary loads on a busy machine it passed 30 times of 30. `status` never showed an open fence, and none was standing at the end. Either no late lane was chosen in the 12 s before the reads begin, or `status` was too slow to see it.
- `a_group_that_has_lost_two_members_...` of `torn_groups.rs` looks for a stage that lasts about a second. At a load of 500 it missed it once. It needs a state that holds still.
- A site that has written nothing stops with "has later data" if its disk goes back across a lost port's retirement, or across an `apply` as a group's member. An independent test saw it.
- By reading, a restore assumes that versions grow more slowly than microseconds pass. A rewrite can now add 2^23 at once, so a second restore of one backup might repeat versions.
- By reading, under `accepts_ids`, deleting a row that had moved to a higher floor lifts every owner's new rows by about 2^33. That may cancel the half step of `version_after_move`.
- At `91cf2b43`, `--mixed --unique` 990004857 (a block keeps losing) fails. It was not traced.
- Among 100 ports, [a port whose machine was starved](pushed-to-the-limits.md#faults-at-peak) sent four times its usual packets while three others were cut off, and lost its quorum. They were not counted by kind; searches for detours are the guess.
- Among 100 ports, compacting took 6 cores minutes after the load, [perhaps for that load](compacting-in-waves.md). Nodes then [logged that too few can vote](full-size-again.md#what-stands-in-the-way), and advised starting the others, which had never stopped.
- `verify` on 20 ports fails "what a fault does not touch goes on" when [90 links are cut](cycles.md#checks), as `5578debd` does.
- `mixed` at peak had 14 of `55T02` in one run, with no older build beside it.
- A pipeline that is forwarded and also makes a temporary table got `42P01` in place of a refusal, with no effect. [The test of ways](sameness.md) saw it once. It repeats from that script, but not from a short one.
- With no fault and no rival, a block's COMMIT waited until its `statement_timeout` of 100 s. It had a request id, an UPDATE of another port's rows and a temporary table. [The test of ways](sameness.md) saw it once, on an overloaded machine, and neither a replay nor 50 repeats of that block did.

## From the tests of old disks and triggers

- A site that only gains copies may take a `switch` on a disk from before its fill ended. So may an heir on a disk from the last `fence`. Both were only reasoned.
- With a BEFORE trigger, an UPDATE of a row that its own `WITH` has updated gets `27000`. PostgreSQL gives no error.
- In seeds with short streams, the simulator excuses every site's `Unknown` and `Unreachable` until 5 s after any reseed. That is wider than its cause, which is one peer's `55T01`.
- Runs of one seed of [the starved ports](blocks-beside-a-starved-port.md) differ. The other tests of overload use the same harness, and may differ too.
