# Real SQL in the simulator

## The problem

The simulator ran the core under every fault, but with a toy executor and no sessions. Every wrong answer that outside tests
found was in the layers that it left out.

## Options

- **Mix SQL clients with the usual ones in one run.** The usual checker knows every key and decodes every value, and the two would
  share a catalog and table ids. Not built.
- **Give some seeds to SQL instead.** That takes seeds away from the usual workload. Not built.
- **Run some seeds a second time**, with the same cluster, bounds and faults, and SQL clients. Chosen, for one seed in seven. The first
  run keeps its trace. `simulate --sql` runs only those seeds.

Each client has a real `Session`, and speaks the PostgreSQL protocol to it. A session is a future, which the simulator polls as a
task of its node, so it pauses and dies with the node. The executor's stopwatch is the only clock below `front`, and is turned off.

## The check

Every transaction that writes also upserts a row with its own number. The disks thus show what committed and where, whatever the
client was told and whether or not request ids work. All that committed is then run in position order on a model of a few dozen
lines, and every answer is compared. What was refused must be absent, nothing may take effect twice, each error must fit its request,
`after` must hold, and a reader's session must never submit anything.

A client repeats a request only after an unknown outcome or a success. Repeating one that was refused would hide the very bug
that we are looking for, since the later commit would explain the effect.

The first 100 such seeds had 14,595 acknowledged writes and 30,309 reads, with 1,406 conflicts, 464 cancel requests that came too
late, 151 unknown outcomes that had committed, and 1,271 repeats. `tests/mistakes.rs` shows that these clients alone catch two planted
mistakes of the core. Four mistakes were also put into sessions by hand, and each was caught within 12 seeds: `after` lost at a later
statement, no fingerprint under a request id, an error for a commit that was cancelled too late, and a reader's id sent to the leader.

They do not use COPY or portals. The [replay test](../docs/replay.md) has those, on real nodes. Only [`--mixed --unique`](simulator.md#unique-indexes) has unique indexes.

## What failed

The first version waited for a healthy cluster before making the schema, while packets were already being lost and nodes struck as
they started. Three of the first 1,650 seeds never got there. That was a fault of the setup: the faults now begin once the schema is made.
