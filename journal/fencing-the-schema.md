# A change of the schema is fenced at every site

[Deciding the schema by a majority](deciding-the-schema.md) let a site go on under the older schema at positions *after* a change. We thought that safe, because
rows were never ahead of their schema. It was not. With no fault at all, a migration that swapped a table for its copy lost the inserts that were acknowledged meanwhile,
and a new foreign key got orphans. The checks had been changed to accept an older schema, so none of them saw it.

A port that cannot hear of a change must either stop using the object or use it wrongly. No design avoids that choice, and we had made it the wrong way.

## The design

Paxos still decides, and every site is now an eager peer of the catalog keys that a change writes. `core/src/leader/control/schema/mod.rs` has the steps. The reasons:

- **Keys, not the catalog.** The first design held the whole catalog by two-phase commit, so one cut stopped every booking at every port. Now a fence has only
  the keys written, and any decision for its number lifts it, so the majority needs nothing from a lost site.
- **A fence belongs to a number.** A site grants one for change *n* only while it has exactly *n* − 1. It then has every earlier change, fenced or not.
- **One request for each asker, with rising ids.** A later request replaces an earlier one, and one with no keys withdraws it. The holder keeps the withdrawal, so a late
  copy of the request does nothing. A request is never replaced while a change is prepared.
- **A roll call comes first**, unless pings have just shown every site to be there. Otherwise each retry of a migration during a cut would hold up the healthy sites.
- **A request that is not granted within about a second is withdrawn.** A site with a full disk answers pings but logs nothing, and a client's long timeout would hold every writer for that long.
- **The asker renews only while it hears a majority.** One that could speak but not hear would otherwise keep the fences up for ever.
- **A holder that is not among the `admin_sites` pleads** with those that are. They may never have had the fence.
- **No clock or turn waits for these fences.** A writer that meets one gives up its own fences and its turn, and a run that changes the catalog ignores them. So nothing deadlocks.
- **Roles, privileges, the end of a constraint's trial and clean-up are not fenced.** The statement says so (`unfenced` in `sql/src/catalog/mod.rs`), since `GRANT` writes the table's own key.
  A transaction that also writes rows is [fenced all the same](bugs/rows_beside_role_change_overtake_stream.md).
- **A joining site is fenced too**, and a change of placement stays at `fill` until that site has every change made before the others knew of it.

The simulator found one flaw in the first version. A long run that had the site to itself read behind a fence, the fence was lifted while it ran,
and it committed with the old entry. Such a run is now made again (`SchemaQueue::is_outdated`).
A script found another. A long migration of a busy table had to rest between its runs with the site to itself, with its fence up, so writers were refused.
It now waits for the fence to start before it runs again, and then runs at once.

## Not chosen

- **Holding only the rows that a change reads.** It cannot cover a replaced function, or a table at a site whose rows the change never sees.
- **Leases on the schema**, which would let DDL go on once an absent site's lease ran out. Every cut-off port would then stop altogether, and safety would rest on clocks.

## The checks

The simulator's serial replay includes the catalog again, its SQL clients and `tidemark verify` accept no older schema, and the replay test sends the statements that show a schema
among all the others. Two planted mistakes, `IgnoreCatalogFence` and `ChangeBeforeFenceStarts`, must be caught. The simulator also cuts a site off just as it decides a change.
`crates/model/src/fences.rs` checks the fences in every order of events, for two sites with a change each and for three sites with one. It takes deciding as given, and has one lane and no rows.
`simulate --schema` keeps to the seeds that change the schema often. The replay test fails on a4fe59d, with answers from an older schema.

## What it costs

- DDL is refused while any site is away, until it returns or is retired. So is a `setval` that changes the schema.
- A change takes one or two more round trips, and to the farthest site where a majority used to do. Its 2 s to be prepared are extended by three such round trips, and by 1 s at most.
- Writes that use the changed objects wait. The figures are below.
- A change that writes or proves rows is given up if their holders are over a second behind. See [the case](bugs/lost_sites_migration_empties_table.md).
- A site that is cut off between its grant and the decision refuses those writes until it hears, and reads the objects from before the fence.
- With two sites in all, or only one of the `admin_sites`, losing the asker at that moment holds those objects everywhere.
- The protocol has three new messages, and the log two new events. An older release cannot read them.

**Under load.** `workloads/freight/migrate.sh` adds, renames and drops a column of `sailings`, adds a CHECK to it, and replaces `book`, all under bookings on the dense graph.
These are single runs of a development build on a crowded machine, with `--records 280000 --rate 1000`, which is far below the peak.

| | each change took | the CHECK took | bookings' p99 in the five seconds before | their p99 in the worst second with a change | refused |
| --- | --- | --- | --- | --- | --- |
| two lanes | 0.6 to 0.7 s | 2.4 s | 10 to 18 ms | 306 ms | 0 |
| `lanes = "off"` | 0.6 to 0.7 s | 2.5 s | about 370 ms | 1,109 ms | 0 |

The invariants held in both, and all copies agreed.

**At peak**, in one run of a release build of `81ea197` on a quiet machine with 32 cores, with 6 million records and 25,000 transactions a second: each change took
0.6 to 0.7 s, and the CHECK 4.5 s. Over the minute with all five, a booking's p99 was 114 ms and its p99.9 226 ms, where about 10 and 17 ms are usual.
Nothing was refused, the invariants held, and all copies agreed.
