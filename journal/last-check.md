# The last check of every promise

Someone who wrote none of the code ran 88 [recorded checks](../tests/promises/README.md) once each, on a release build of `e89ab7ed`. They shared five cores of a crowded machine.
**83 passed, four failed, and `long_writes` was not staged**, since its computation took over a second even as a read. None showed lost data or a wrong row.
`bench_at_peak` and `upgraded_ports` were not run. The manual's additions became P172 to P176 of [the list](../tests/promises/promises.md).

Two fixes followed (`bd4fda93`, `3e967151`), and a reading found no flaw in either. At `742dd5de`, which has them, only these ran, and all passed: `verify_reshaped`,
`verify_carried_reshaped`, `verify_beside_storm`, `power_soak`, `lost_ports`, two trials of `saved_ports`, and `verify` on a ring of 20 sites, which stagger their steps.

## What failed

**`operators_day`: the product broke P157.** 28 tries of bookings got `55T01` while a stolen leader was shut out. The script reloads the nodes in a random order, and the manual gave none.
If another site reloads first, it shuts out a node that still leads, and cannot reach that site until it has a new leader. With the order forced,
both runs with the other site first had refusals, and none of three with the leader's own site first. No booking took over 5 s in all.
[The manual](../docs/secrets.md#a-nodes-key-was-stolen) now gives the order. The script is unchanged, and can still fail. A cure would take the leadership from that node at an earlier step.

**`large_writes_power`: the check is wrong.** It cuts a port's power "briefly" during its handover. Here that lasted about 4 s, and `common.py` gives every `retire` the flag `--lost`.
So the port was retired as lost, with the warning that its request ids go with it (X21). A repeat at the heir then got `23505` for its own row. Nothing else in the record was wrong.
It is not mended: `turmoil.py` should leave `--lost` out of a live handover.

**`disk_faults` and `power_loss`: the checks were wrong.** They write their own cluster file, which lacked the scope `held`, so their judge got the documented `55T03` at every node.
Each passed once with that line mended (`742dd5de`).

## What those runs show less of

`hot_chains` averaged about 3,000 calls a second, so it may never have reached the chains. `bench_orm` and `bench_locking` kept their invariants, but their times mean nothing on such a machine.

## What else was tried

**A glut.** 640 clients in three time zones sent slow blocks and single writes for eight rows, at all three nodes of a site, while its leader was killed twice and paused once.
12,551 committed and 42,591 got `53T01`, against 3,303 before `a3a61551`. No refused one took effect, every row's values formed one chain, and every write kept its zone.
No COMMIT got `53T01` there, so that case rests on the reading below.

**The manual.** The README's first commands, the tutorial, and the first step of the runbook for a lost majority worked as written.

| change | what a reading found |
| --- | --- |
| Refusing in a glut (`a3a61551`) | A transaction leaves the scheduler's table in the step that commits it, and only those in the table are refused. A COMMIT or a single write that waits for a lease can be refused too, which the manual now says. |
| A lone client's thread runs its write (`93f1b1f8`) | That thread has the core's size of stack, and a panic in its turn stops the node. A run sets its own zone and meter. |
| Sending before applying (`10cfe7c2`) | No input comes between the halves, and an entry still counts only once it is synced. The simulator runs both halves as one. |
| Intents with marks (`8d3624e2`) | They keep their place in the stream, and only leave later. |
| Staggered steps (`7c4fe2b3`) | The stops do not move, and a stagger is always less than a phase. |
| A backup's rows in another zone (`813f0212`) | A CHECK is waived only for withheld rows, which only an administrator can write. |
