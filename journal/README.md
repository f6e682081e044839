# The journal

One file for each key decision: the problem, the options with their numbers, what failed, and the choice.

[bugs/](bugs) has one file for each defect found since `a4fe59d`: how it showed, its cause, the fix, the test and the cost.
[What is still unsettled](unsettled.md) has no test yet. [The account](account.md) says where each known fault stands. [The fixes have a cost](cost-of-the-fixes.md).

**The protocol**

- [The shape of the core](core-structure.md)
- [Rooms for the leader](rooms.md)
- [The rules as pure functions, and the scheduler in parts](rules-and-scheduler.md)
- [The baseline, and why it convoys](baseline.md)
- [Choosing the order of sites](site-order.md), and [one for many ports](an-order-for-many-ports.md)
- [Hot rows: standing fences, tides, and a period that sets itself](tides.md)
- [A booking's second run, taken off the critical path](second-runs.md)
- [Leaving a fence open while nobody upstream needs a turn](open-fences.md)
- [One group row, written from four ports](hot-group-rows.md)
- [Making the retry of a block win](retries.md)
- [Why bookings in blocks collapse at peak](blocks-at-peak.md)
- [Windows: a hot block waits before it reads](windows.md), [why they tipped over](windows-under-strain.md), [what refuses a block](what-refuses-a-block.md), [keeping a hot row busy](keeping-a-hot-row-busy.md), [a hot row's turn](a-hot-rows-turn.md), [bookings behind a fence](bookings-behind-a-fence.md), and [the order of the stops](the-order-of-the-stops.md)
- [Counters: a busy number outside the serial order](counters.md)
- [Which reads of a counter are exact](tested-numbers.md)
- [What a statement in a block costs](a-statement-in-a-block.md), and [its floor and its layers](the-layers-of-a-statement.md)
- [The door: overload waits before it begins](the-door.md)
- [One door, which holds back only those who fill a stage](one-door.md); [blocks beside a starved port](blocks-beside-a-starved-port.md), and [longer holds at tides](longer-holds-at-tides.md)
- [Three workloads that tip over](tipping-over.md)
- [Overload, on one core](overload-on-one-core.md)
- [A crowded row goes to the next block ahead of the log](handing-over-a-row.md)
- [A long write holds only its keys, or gives way](long-writes-and-hostages.md)
- [FOR UPDATE on a free row, and fair compare-and-set](free-rows.md)
- [TPC-C against PostgreSQL](tpcc.md)
- [Two lanes make bookings local](lanes.md)
- [Exact reads take turns](turns.md)
- [How far ahead the early lane runs](lead.md), and what replaced that: [a replan no longer waits for every port](alternating-early-lane.md)
- [One sick port must not slow the rest](sick-port.md)
- [A head start at the tide](head-start.md)
- [Learning the lanes from the traffic](choosing-lanes.md), and [having them from the first booking](lanes-from-the-start.md)
- [The lanes on a real cluster](lanes-measured.md)
- [Bookings that use a replaced berth plan](stale-plans.md)
- [Waiting for holders by default](waiting-for-holders.md)
- [Freshness as a third rule](freshness-as-a-rule.md)
- [Selling on while a port is lost](carrying.md)
- [A write runs at its owner](forwarded-writes.md), also [under a lock](locks-from-another-port.md)
- [Answers that no COMMIT replays](answers-without-a-replay.md)
- [One request id, two owners](one-id-two-owners.md)
- [A model of request ids](a-model-of-request-ids.md)
- [Receipts in bales](receipts-in-bales.md)
- [When a leader has others run ahead](when-to-run-ahead.md)
- [A port with a day's request ids](a-days-request-ids.md)

**A node**

- [Threads and connections](node-threads.md)
- [The Raft log on disk](log-on-disk.md)
- [One slow disk should not slow fourteen ports](slow-disks.md)
- [Rows in RocksDB](state-store.md), and [a write-back cache in front of it](write-back-cache.md)
- [What a transaction costs, and where the tail came from](cost-of-a-transaction.md)
- [Entries that clock themselves, and a leader that rests](self-clocked-entries.md), and [a thrifty quorum](thrifty-quorum.md)
- [Where the CPU and the memory go](where-the-cpu-goes.md), and [reads that wait for a copy](waiting-reads.md)
- [Where a booking waits](where-a-booking-waits.md): for cores, more than for disks
- [What the slowest bookings have in common](the-slowest-bookings.md), and [what is left of the CPU and the memory](what-is-left-of-the-cpu.md)
- [What a booking and a copied row cost inside a site](inside-a-site.md), and [what an idle second costs](a-quiet-site.md); [huge pages and the compiler's settings](the-build-and-its-pages.md); [the tenth more CPU that could not be reproduced](a-tenth-more-cpu.md)
- [A short path for a prepared call](a-short-path.md), and [keeping what prefetching computes](running-ahead.md)
- [Numbered fields on disk and on the wire](tagged-formats.md)
- [Keeping what d723344f stored](stored-data.md)
- [Stable ids, and ranks only in positions](stable-ids.md)
- [Changing the placement while bookings run](changing-placement.md)
- [Retiring a port, alive or lost](retiring.md)
- [One control log](control-log.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Two jobs that operators still cannot do](absent-ports-and-growing-sites.md)
- [Leaving format 10](leaving-format-10.md), and [format 11](leaving-format-11.md)
- [One memory budget, and bulk loads](memory-and-loading.md)
- [Reading files as people save them](reading-files.md)
- [A request id travels with its transaction](ids-with-their-transactions.md), and [requests that JDBC cuts](cut-requests.md)
- [Too much work, and too many logins](overload.md)
- [A flight recorder, and the stalls that it showed](flight-recorder.md)
- [Stopping a node without breaking a request](graceful-stop.md)
- [A large transaction must not look like a dead node](large-transactions.md), and the cure: [large updates travel in pieces](pieces.md)
- [TLS between nodes, and who a peer is](tls.md)

**SQL**

- [The engine](sql-engine.md) and its [values](values.md)
- [PostgreSQL's own parser](postgres-parser.md), and [outer joins, windows and WITH](query-features.md)
- [Sessions run statements late](sessions.md)
- [A transaction as a state machine, and what its client is told](transaction-states.md)
- [Whose rows a statement means](scope.md)
- [Real SQL in the simulator](simulated-sql.md)
- [Indexes, joins and added columns](indexes.md)
- [Planning by cost, without widening what a booking reads](planner.md), [spilling](spilling.md), and [packs for long scans](long-scans.md)
- [The SQL of somebody else's application](application-sql.md)
- [Moving a PostgreSQL database in and out](moving.md)
- [What an ORM needs, at many sites](relations.md), and [an example application that spreads over them](booking-desk.md)
- [A cursor that names its history](feed-cursors.md)
- [Logical replication, made from the feeds](logical-replication.md), and [unique values that change hands](handed-unique-values.md)
- [Work that grows with the data](work-that-grows-with-the-data.md)
- [A slot goes by the catalog as it was](slots-and-the-past.md)
- [One time for all parts of `each`](one-time-for-each.md)
- [A long report must not delay bookings](long-reports.md)
- [Roles, psql's catalog queries, and the drivers](roles-and-drivers.md)

**Faults, and the evidence**

- [Damaged disks and snapshots](damaged-disks.md)
- [One driver, and a disk that misbehaves](one-driver.md)
- [Checking files, and disk quotas](checking-files.md)
- [Comparing copies](comparing-copies.md)
- [Ten minutes without a port, and a power cut](long-outages.md)
- [A reseed must end, and must not crash its writer](reseeding.md)
- [A fill, a reseed and a check outlast their leaders](jobs-that-outlast-leaders.md)
- [Compacting came in waves](compacting-in-waves.md)
- [When most of a site's disks are bad](restart-rule.md)
- [A site that restarts as a whole takes no writes until it has heard](whole-restarts.md)
- [A relay cannot forge a stream](relayed-streams.md)
- [A site that wakes must not trust its copies](woken-site.md)
- [A leader that has lost its links](leaders-links.md)
- [Detours round a cut link](detours.md)
- [Bad lines, and repair that does not feed itself](bad-lines.md)
- [A slow port is not a lost one](slow-is-not-lost.md)
- [The table of bad lines](the-table-of-bad-lines.md)
- [A standby](standby.md)
- [Gathering a lost port's rows without emptying a copy](gathering.md)
- [A review of the commit path](review-of-the-commit-path.md)
- [A profile-guided build](guided-build.md)
- [A clock that is wrong by years](wrong-clocks.md)
- [The simulator](simulator.md), and [the bugs that only a seed guarded](bugs-that-only-seeds-guarded.md)
- [A gate of five minutes, and scripts that must stage their faults](the-gate.md), and [one queue for all tests](one-queue.md)
- [Asserting the invariants of consensus and of the commit path](asserted-invariants.md)
- [The model check and the fuzzers](model-check-and-fuzzing.md)
- [Judging a real cluster from outside](verify.md)
- [Checking the late lane](checking-the-late-lane.md)
- [Replaying random SQL on PostgreSQL](replay.md)
- [Tests of sameness: ways of sending, migrations and ways out](sameness.md)
- [Trying to get round the scope and the wait for holders](checking-scope-and-freshness.md)
- [An independent review](independent-review.md), and [checking the promises again](checking-the-promises-again.md)
- [Trying to get round the fixes, and checking the detours](checking-the-fixes-and-detours.md)
- [Checking witnesses, the standby, the short path and the planner together](checking-carry-and-the-standby.md)
- [Checking the control log, lost ports and the standby](checking-the-control-log.md)
- [Checking whole restarts, relays' tags and who may save](checking-restarts-and-backups.md)
- [Checking freshness as a rule, and streams on bad lines](checking-freshness-and-bad-lines.md)
- [Checking bookings, indexes and COPY in format 12](checking-format-12.md)
- [Checking counters, windows, forwarded writes and the new SQL](checking-the-new-ways-to-write.md)
- [Checking queues, replication, streams and the quicker blocks](checking-queues-and-replication.md)
- [Checking format 12 as a whole](checking-the-release.md)
- [Taking the excuses out of the checkers](taking-out-the-excuses.md)
- [An audit of changed tests](an-audit-of-changed-tests.md), and [45,000 new seeds](seeds-of-format-12.md)
- [Checking what clients are told](checking-what-clients-are-told.md), and [those fixes again, beside faults](checking-the-last-fixes.md)
- [Changed tests, judged](changed-tests-judged.md)
- [Work that is kept for later](shelved-work.md), and [what its last seeds found](last-seeds.md)
- [A stranger at the ports](attack-review.md)
- [Bounding work in bytes and time](bounding-work.md), and [the backstop behind the counting of memory](measuring-memory.md)
- [Holes in our own defences](unauthenticated-callers.md)
- [A last read of the SQL crates](last-read-of-sql.md)
- [What a statement sees of its own writes](statement-snapshots.md)
- [`pg_catalog` as real tables](system-catalogs.md)
- [More types, JSON and regular expressions](types-and-patterns.md)
- [A majority decides the schema](deciding-the-schema.md), and [every site fences it first](fencing-the-schema.md)
- [Partial, expression and covering indexes](index-forms.md)
- [Reports and loaders](reports-and-loaders.md)
- [Enums, domains and composite types](user-types.md)
- [The size of composite values](composite-sizes.md)
- [Triggers, handlers and dynamic SQL](triggers.md)
- [The new features against PostgreSQL, at length](new-features-at-random.md)
- [Claims on rows](row-claims.md), [finding the holders of a lock](lists-of-holders.md), [one winner among a row's lockers](ended-locks.md), and [LISTEN and NOTIFY](notifications.md)
- [Making an index sooner](quicker-indexes.md)
- [Streaming a long cursor](streaming.md), [orders that turn](mixed-orders.md), and [look-ups before a newer table](outdated-lookups.md)
- [Sessions' time zones](time-zones.md)
- [A lone text key is an id](text-keys.md)
- [Privileges on single objects](privileges.md), and [temporary tables in code that has other rights](other-rights.md)
- [When a cached plan may be used](plans-and-schemas.md)
- [Foreign keys and ids beside a site with an older schema](keys-under-an-older-schema.md)
- [How much of a row a query needs](summaries-in-sql.md)
- [A review of where SQL meets the lanes](review-of-the-lanes.md)

**Running and measuring**

- [A cluster on one machine](local-clusters.md)
- [The load generator](load-generator.md)
- [What the fixes since `9dc97aed` cost](cost-of-format-12.md), and [that release on many machines](many-machines.md)
- [The figures of `90068c93` and before](earlier-builds.md)
- [Where the time goes](where-the-time-goes.md) at full size, and [the same cluster pushed to its limits](pushed-to-the-limits.md)
- [Three builds on the same machines](builds-on-the-same-machines.md), and a first history recorded among 100 ports
- [The full size again](full-size-again.md), with a history recorded beside the faults, and [with request ids](full-size-with-ids.md)
- [The operator's jobs at full size](the-operators-jobs-at-full-size.md)
- [Past runs of the freight workload](past-runs.md), and [those on 42 machines](past-runs-at-scale.md)
- [Counting stale plans and local writes](counting-stale-plans.md)
- [600 million records on separate machines](full-scale.md)
- [More ports, real delays and drifting clocks](growth.md), and [paying for traffic, not for edges](paying-for-traffic.md); [what a hundred ports cost](a-hundred-ports.md), and [what their edges need](calls-and-echoes.md); [cycles when CPU is short](cycles.md), and [those timed together with blocks](all-the-changes-together.md); [what wakes a node](wake-ups-by-cause.md), and [what a replan waits for](late-reports.md)
- [Format 12 against the last release: every run](format-12-against-the-release.md)
- [The commit path after the fixes since `d35c3701`](the-commit-path-timed-again.md)
- [The work on request ids and hot rows, timed against `d35c3701`](speed-against-the-release.md)
- [Watching a cluster](watching.md), [seeing and stopping what runs](seeing-what-runs.md), and [accounting for each statement](accounting-for-statements.md)
- [Replacing secrets with no outage](rotating-secrets.md)
- [A manual with one topic a page](the-manual.md), and [seven known issues that became stated limits](limits-of-the-design.md)
- [Staging a moment by letting sites take turns](taking-turns.md)
- [Two limits that have no fix](what-no-design-survives.md)
- [Backups, and replacing a machine](backups.md), and [restored rows that must be accepted](accepting-restored-rows.md)
- [Going back to any second](continuous-backups.md)
- [A proof before a port is given up](proof-before-giving-up.md)
- [Saved writes are given up only on request](saved-writes-are-given-up-only-on-request.md), and who may save
