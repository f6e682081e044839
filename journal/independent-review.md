# An independent review of the running system

Someone who had written none of it listed 25 promises from the brief and the documents, recorded what clients sent and got
back while nodes failed under load, and judged the record with a checker of their own.

**What was checked.** 5 runs on 15 nodes, with 144 fault episodes: kills, pauses, one-way cuts, slow sites, and old, empty or
damaged disks. Among 546,000 acknowledged writes and 1.83 million reads there was no lost write, no cycle and no gap. The
checker caught all ten anomalies planted in a record. One run had `leave_behind = false`. There, as that setting implies, lag below a dead site
grew, and 10 of 92 checks that unaffected writes go on failed, which is finding 7. Full scale, power loss, full disks, wrong clocks and reseeding were not checked.

## Findings

| what was wrong | the fix | its test |
| --- | --- | --- |
| After a read-only `40001`, the next BEGIN got the older prefix however late or unrelated, and missed the connection's own write. | Only the next transaction gets it, within 2 s, and with the same first statement. | `a_block_that_a_stalled_copy_sent_back_is_retried_from_the_older_prefix` |
| Beside one dead node and one restarted, a write was held for 2 s, and committed if the dead one returned. | The gateway counts only members that could form a quorum: voters, admitted members while there is a leader, or everyone. | `a_write_is_refused_at_once_beside_one_dead_node_and_one_that_cannot_vote_yet`, `no_write_is_refused_while_the_others_restart_one_after_another` |
| With no fault, 6 of 12 read-only blocks that read a hot row and then a report copy got `40001`. | The statement waits for a healthy copy, and moves back only if it has stalled or time is short. Now 0 of 12. | `a_block_waits_for_a_healthy_copy_rather_than_change_an_earlier_answer` |
| `BETWEEN SYMMETRIC` was a syntax error. | `0A000`, with a hint. | `tests/sql/tidemark/refused.slt` |
| Four indexes took 100,000 rows past the limit of 400,000 keys. | See below. | `index_entries_do_not_use_up_the_promised_rows`, `a_leader_that_a_large_commit_keeps_silent_is_not_replaced_unless_it_dies` |
| A COMMIT that needs a cut-off peer may get `40001` rather than `55T01`. | At first only documented. A COMMIT now names the peers of its answered writes, and the leader looks at those first. | `a_commit_that_needs_a_lost_peer_is_told_so_though_its_answers_have_changed` |
| The list of missing SQL was out of date. Nothing said that a statement with no owner leaves out report copies unless it is read-only, what `leave_behind = false` does to eager writes, or that a copy over 5 s behind is read frozen. | The documents say so. | |

The reviewer's directed cases all pass with the first four fixes. 

The fixes changed what each simulator seed means, and seed 627 then found an older fault: a paused node answered an overdue
schema change before its own readers could see it. The answer now waits for the store.

## Room for index entries

A cap on indexes would not do: changing an indexed column writes two entries, so 400,000 keys allow one index. Raising the limit
alone failed too. 500,000 keys kept the leader's thread busy for longer than an election takes, and ended in `40003`.

So from 100,000 keys on, the leader first tells the other members, and they put off elections for 2 s plus 5 microseconds a key.
A closed connection still starts one at once. On three nodes and a holder, at a load average of about 30, with no election:

| 4 indexes | keys | result |
| --- | --- | --- |
| insert 100,000 rows | 500,000 | 4.0 s |
| change all four columns of them | 900,000 | 5.5 s |
| insert 399,000 rows | 1,995,000 | committed |
| insert 499,000 rows | 2,495,000 | `54000` |

The price is a slower failover if the leader hangs or is cut off just then. Entries still count toward the 64 MiB, so 100,000
rows with very many or very wide indexes get `54000`. The site still stalls while it saves such a commit; carrying it in pieces
remains the cure.

## The checker's own changes

It was changed in four places after its first run, and someone else read them.

- **The bound on `_version`** is exact: a new row is at least one above its key's last. No check holds it to 1 where nothing was deleted.
- **A DELETE that found no row needs no eager peer.** Sound: it is excused only if the feed shows no deletion, and the feed must equal the replay.
- **The BEGIN after a read-only `40001` may be stale.** Too loose. The excuse outlasts other transactions and any delay, so it
  hides the first finding. It should end as the fix does.
- **A held write has its own verdict.** It still fails the run, but only if the write commits and began over 500 ms before the
  fault ended. One that is held for 2 s and then refused passes.

## Repeated after the last fix, on 50c1a39

A second reviewer tightened the last two rules above, and ran three new seeds once each, with 29 fault episodes a seed on 15 nodes.
Among 384,822 acknowledged writes, 74,858 refusals and 1.2 million reads, no promise of safety or timing was broken. All 12 planted anomalies were caught.
A write without a majority was refused within 37 ms, and copies below a dead or slow site were at most 249 and 1,038 ms behind.
58 more directed cases held, for roles, UNIQUE races, index builds across a failover and rolling kills.

Two probes failed, since they still expected `0A000` for ADD COLUMN and CREATE INDEX. They were replaced by DROP COLUMN and a partial index.
A third reader found all four changes at least as strict as before, and ran the first seed again with them: it passed. The bound of 500 ms
on a refusal's arrival is the review's own, and stricter than the documents.

Found and left: an expired `tidemark.at` gets the right code with a message that blames a lagging site, and a partial index is refused
as "WHERE is not supported". As before, full scale, power loss, full disks, wrong clocks and reseeding were outside this review.

One more new seed passed on de0e792, the last change to the code: 127,715 acknowledged writes through 29 fault episodes.

## A second review, at peak load

Another reviewer started again from the documents, with a recorder and a checker of their own. The checker replays every commit, by
position, on a model of the tables, and compares every answer and every site's change feed. It plants a dozen faults in each record,
and must catch them.

**What was checked.** 7 runs on 7 sites and 23 nodes, offering up to 25,000 transactions a second: 16.1 million attempts and 99 fault
episodes, with DDL, indexes, joins and groups in the workload. Some runs had reseeding, the paper's plan, `fences = "own"`, jumping
clocks or `leave_behind = false`. No write was lost or repeated, no answer differed from the replay, and no feed had a gap. The machine had 32 cores
and a load average of 30 to 80, so its limits on time say little: in three runs some answers took over 5 s, and in one of those reads and lag missed their limits
in one episode. We did not trace those. Power loss, bad disks, 14 sites and full scale were not checked.

| what was found | what was done | its test |
| --- | --- | --- |
| A cut during DDL freezes that table at other sites until the heal, even if the DDL is refused. | Documented. A holder cannot know whether it committed. In 180 simulated cuts, no site that could still reach the DDL's own was blocked, nor any other table. We found no simple way to shorten the risk, which is the round trip that the fences need. | `a_cut_during_ddl_blocks_only_its_table_and_only_at_sites_parted_from_the_one_that_ran_it` |
| At such a site, a write to a column whose ADD had been acknowledged got `42703`. A statement that did not compile was taken for a read. | It gets `55T02`, in a query string, at Parse and in a block. | `a_site_cut_off_during_ddl_does_not_tell_a_writer_that_the_column_is_missing` |
| With `leave_behind = false`, a write that began 5.4 s into its eager peer's outage waited 1.2 s, and committed after the heal. | See below. | `a_write_that_waits_out_its_eager_peers_absence_is_still_refused` |
| With clocks that jumped by seconds, 1,540 of 779,687 lags were too small, and `max_lag` was missed twice. | The documents said that a wrong clock never costs a right answer. They now say what rests on clocks. | |
| The README said that a transaction writes one owner's rows. | It may write its site's and its groups' together. | |

### Writes that outlasted a cut

Fifteen writes were sent over 500 ms into a cut, and committed after the heal. A position less its reported lag tells when the node took the
request, and for 14 that was after the heal. Thirteen of them went to one node within 100 ms, and took 1.4 s to get from the client into it; just afterwards, the fastest read
there took a second. That is a starved machine. The fifteenth was a fault of ours.

Only a run shows which peers a write needs. This one first read another site's rows, and wrote only if it found nothing. While the clocks stood, its run
could be no more than a guess, and it waited. After the heal it ran again and wrote, and by then the peer answered. That is our reading
of the record; the simulator showed the same end with a write that waits for `max_lag`. No answer was wrong, but the promise is a refusal. A leader now
remembers when each peer's silence ended, and refuses a write that needs it and came before then. A new leader has no such memory.

### The checks' own changes

Someone who had written none of them read each.

- **A restarted node that is behind** failed as safety, though in all 128 cases two sites were answering at one and the same position, a third site's,
  and nodes that had not restarted did so too. The check blamed the wrong thing. Those cases now fail under a name of their own, and the rest as before.
- **A write held until the heal** was moved from safety to timing, with the same limits. The old check was not wrong: it found the fault above. The same
  records fail either way, so it is as strict only if a failure of timing is read rather than put down to the machine.
- **A planted stale read with its lag set to 0** was missed once, since that read lacked no acknowledged write. It is now chosen to miss an acknowledged write. The check itself is the same.
- **The simulator's check of what a node applied** [now looks at its unsynced log too](slow-disks.md). Side by side over 1,000 seeds, the new one never saw fewer entries than the
  old, and always saw all that were applied. Where they differed, 9 times, the old one had read an entry that was about to be overwritten. With a node
  made to apply one entry too early, and the check of majorities turned off, it failed 30 of 200 seeds.

## A third look: the tests that changed, and where the core's changes meet

Someone who had written none of it read every change to a test since faefc5f.

| the change | was the old check wrong? | is the new one as strict? |
| --- | --- | --- |
| `door.rs` no longer expects one idle connection to cause `53300`. | Yes: it required that a stranger who says nothing can keep a terminal out. | Yes. A full node still gives `53300`, as does a crowd of strangers, and the registry's test has the limit of one. |
| `verify` leaves cancelled attempts out of its progress. | It had none. | Yes. Only the new clients cancel, so all that was counted still is, and every other promise holds for them. |
| `verify --fault-log`. | No. | A run with its own faults is judged as before. Without a log, no share of successes is judged, so the test of opening fences could have passed with most writes refused. It now gives a calm. |
| `hot_rows.rs` wants 200 of 200, and repeats a round in which a turn outlasted its place. | Only loose. | No: such a round could lose any number. Every round must again commit 190. |
| The simulator's readers try again when out of room. | It had no such refusal, and sessions do the same. | Not quite: any such refusal was excused, so a leak would have passed. The room must now be crowded then, and clear in the end. |
| The tests of unique indexes. | Yes: they required an index to be made over duplicates elsewhere. | Stricter in that. They had lost updates, new values and the statement's own site during the build, which are back. |

The other assertions that went were of things that went, or are now supported: `key::skip`, a date read as a timestamp, five refused forms of SQL, and
the share of slow reads. No count of seeds and no limit of `verify` changed. Seeds do mean other runs, since they draw one more setting.

**One fault where two changes met.** A large commit's warning puts off elections and the verdict on a hung disk, and a neighbour's bulk load renews it
for as long as it lasts. In the simulator, 20 s into such a load, a leader with a hung disk still led, so did one that could not hear its members, and a follower with
a hung disk answered `40003`. No silence is now excused for longer than the longest single warning, 14 s (`neighbours_load.rs`). Less might do, but was not measured under load.

The random seeds never write enough to warn. With the threshold at three rows, 2,965 of 3,000 passed. The other 35 each stopped at a write that took longer than its limit,
5.5 s at most, which is the promptness that a large commit is documented to cost. So that setting is not among the seeds.

## Request ids in backups and across migrations

Someone who had not written these fixes attacked them on real processes, with psycopg 2 and 3, asyncpg, JDBC and node-postgres.

- **Held.** Ids and rows were the same set in 6 backups under eager, lazy and group writes, and in 39 during a handover. They came back at the right sites, with and without the retired port.
  No other role could read or make them, even through a view or a `SECURITY DEFINER` function. Three writers in both lanes got exactly the 134 large answers that the quota allows, and `check` found the nodes alike.
- **Cursors.** 6,000 random transactions gave PostgreSQL's rows. They differed in the documented `0A000`, in the code for a missing portal in a failed block, and in that a cursor here still works after a motion has failed under a savepoint.
- **Broken, and fixed:** [another request was told that it had committed](bugs/other_request_is_told_it_committed.md), [floats were misjudged](bugs/repeat_is_misjudged_after_migration.md), and `retire --backup`
  [left out the ids](bugs/request_repeats_at_heir_after_backup.md) and [took another cluster's rows](bugs/retire_takes_other_clusters_backup.md). **Open:** [repeat_gets_no_answer](bugs/repeat_gets_no_answer.md).
- **Changed tests.** `a_repeat_is_recognised_after_a_migration` is stricter. `tests/backup.rs` damages two more files, and its writes have random ids, since a restored cluster now knows the old ones. Both are sound.

## Once more, on the final code

A third reviewer, again with only the documents and the program (`bf24fcf`), ran the second's audit at peak on two new seeds: 7.6 million attempts and 44 fault episodes.
Every safety check passed: none of 2.2 million acknowledged writes was lost, and 4.8 million reads equalled the replay. New probes covered what had been added
since: unique indexes built among racing writers and faults, COPYs of 60,000 rows across cuts, write skew through the newer SQL, a rolling restart, and backups
under load. All 35 passed, and so did the 97 probes of [the attack](attack-review.md).

**Both audits still fail their timing checks, and were left failing.** So did one more run, shortly before. Every failure was traced to one cause: a table whose DDL was undecided when
a site was cut off stays frozen there until the heal, for up to 2.9 s in those runs. A holder cannot know whether the owner committed, and giving up the fence could
give a wrong answer. Only a decision by a majority of sites would cure it, and that was not built. It is listed under [what is not promised](../docs/failures.md).

One finding is open. Once, on a very busy machine, a COPY at a site that was cut off one way waited out its 30 s and got `57014` where `55T01` was due. It had no effect, and could not be repeated.

A last run, with the paper's plan and tiny logs and streams, failed one *safety* check on 1 read of 123,428: "a restarted node answers only once it has caught up". I read the record, and
then someone else did. The node had caught up: it had already answered four reads past the write in question. This read touched a table whose `DROP INDEX` was undecided, and stood at the
same position as at the site's other four nodes. The check excuses that only if the read has a WARNING, and none was due, at a lag of 1.6 s on a new connection. So the check was wrong. Without a WARNING it now
asks that the node has already answered a read of its own site's rows past that write, and that a settled node stood at the same position. A third person found my first version of that too loose, and it
was tightened as they said, with one more planted fault. The run was not repeated: its record, judged again, passes every safety check, and the read counts among the timing failures above.

## Four late fixes: unsynced leaders, spare segments, wide rows and older backups

- **A leader that wins with an unsynced log.** No fault found; the reasoning and the test are in [its entry](bugs/bad_disk_beside_restart_keeps_site_waiting.md). The two stalls that it left were real, and [are fixed](bugs/hung_copier_keeps_site_waiting.md).
- **A damaged spare segment.** No fault found by reading each step of a roll. A loss of power before the seal leaves an unused spare, and one after it a refusal. Segments of earlier releases count as sealed.
  The new test fails both without the remaking and without the seal.
- **Rows of up to 72 MiB.** An ordinary role's COPY under `tidemark.restoring` gets `54000`. A restored row of 67.6 MB reached three nodes and a holder, and outlived a restart of all with one disk wiped.
  [A row of arrays](bugs/row_of_arrays_cannot_be_restored.md) was saved but not restored, which is fixed. [One case](bugs/restored_row_outgrows_restore.md) was mended later.
- **Doubts about older backups.** Of 20 ordinary views, three were named: two with a harmless inner `*`, and `x IN (SELECT x FROM b)`. Each view whose meaning did depend on a column's age was named.
  `to_jsonb(t)` is not, since it now has all the columns whatever their age, as in PostgreSQL.
- **The two changed tests of `backup/exactness.rs`** are as strict. One requires exactly one doubt, which is real, and all its old answers. The other makes its old assertions of a wider row.

## Feeds in fills and comparisons, and a lost port's numbers

Somebody who had written none of `2dfe300`, `2bb24ed` and `0c8544d` read them, and attacked them.

- **Found and fixed:** [a filled feed pushed out later changes](bugs/filled_feed_pushes_out_later_changes.md), and [new tables skipped a lost port's numbers](bugs/new_table_skips_lost_ports_numbers.md).
- **Opened again:** the jump of `_version` had moved and not gone, so P22, P29 and P30 [are still broken by it](bugs/lost_port_raises_numbers.md).
- **Feeds held** through new copies and live and lost retirements on nine processes, with kills, wipes, pauses and cuts, large updates, long values, TRUNCATE and rewrites. Every node had the same whole feed,
  and comparing, which ran all the while, raised no false alarm. A feed of 360 MB with values of 20 MB was handed over in 63 s, and no node of the heir took more than 270 MB. `check` then took 54 s.
- **The floor held** in RETURNING, WHERE, ON CONFLICT, views, copies, a rewrite, a repeated request, a later handover and a second loss. Blocks that had seen an earlier number got `40001`.
- **The changed tests.** `handover_drops_change_feed.py` and the simulator's model are stricter. So are `retire_and_apply.py` and `mixed.py`, except that they now expect the jump, exactly. What they asked before is asked by
  `lost_port_raises_numbers.py`. The floor is now added in SQL, where that model does not see it. The test of verify's `SKIPPED` fails without its fix.

## The last SQL fixes

Someone who had not written them tried to break `0be0c5d0`, `8d68fa5b` and `dd4bf7a7`, beside PostgreSQL 15.

- **Sequences gave a value twice in three ways**, all fixed: [a `setval` in a function](bugs/hidden_setval_gives_value_twice.md), [a second `setval`](bugs/second_setval_gives_values_twice.md),
  and [draws from a stock](bugs/stock_hides_draws_from_setval.md). A block that draws hundreds of values and then sets that sequence gets `40001` though nobody else draws. It committed by its third try in five of five cases.
- Packed index entries gave PostgreSQL's answers in six blocks of 70 random steps, with savepoints, upserts, cascades and scans both ways. 150 random blocks that read `clock_timestamp()` all committed, and it never went back.
- No guard of CASE, COALESCE, NULLIF or IF that constants decide was refused. `0A000` does meet a few statements that PostgreSQL runs: a view with a failing constant in a column that is not read, a SQL function with
  one in an arm that its argument rules out, and a failing constant that PostgreSQL does not compute early, such as a cast from text to a date. The counting of literals and COPY rows was only read.
- The changed tests are as strict. A `setval` to 5 that is rolled back is followed by 6 in PostgreSQL too, and the rolled-back RESTART after it must still change nothing. The test of grants gained a refusal. `cbrt` is refused, so there is nothing to compare.

## The fixes for stalls, and the mixed seeds

Someone who had not written them tried to break `794240ad`, `66eb9f07` and `0dcd70fc`. No wrong answer was found. Giving up on a stuck leader only ever says `40003`, and only of a request that
is 1.5 s overdue. Blocks at two sites that fence one index all get through, in either lane, which is now a script. The fix of the false alarm had silenced more than it needed to, and
[an heir's inherited request ids were not compared at all](bugs/inherited_request_ids_never_compared.md).

300 new seeds of each of nine kinds, and 800 more after the fixes, found [a term that was used twice](bugs/term_led_on_one_disk_is_used_again.md) and two failures of progress ([a third try](bugs/reseed_ends_last_lease.md), [a slow comparison](bugs/small_steps_slow_comparison.md)).
Seed 92001449 was [a reseed that overflowed its holder](bugs/reseed_overflows_holders_backlog.md).

| changed test | judgement |
| --- | --- |
| `hot_rows.rs` | Alone it is weaker, since a busy machine excuses every try. One assertion could fail by chance, if the UPDATE before a COMMIT was refused, and has been mended. |
| `hot_sessions.rs` | It has the old demands, and excuses nothing. With leases and places of no length, seven of its eight tests fail. The eighth needs neither. |
| `sql/check.rs` | As strict as before where there is one placement. With several, a transaction may go by any of them, whenever it ran. Of 60 mixed seeds, some caught each of six planted mistakes, and three of those are now a test. None caught `TakeCopiesForEqual` or `ReadNewCopyInThePast`, which are left to the other seeds. |

That check was wrong once (`--mixed` 95000185). It expected a lost site to know tables that were made after its removal. It now excuses only that.

## Migrations among other transactions, after the fencing of the schema

Someone who had written none of it ran random transactions on three sites with a group, a cycle of copies and home tables, and replayed them on PostgreSQL 15 by position.
They had some twenty kinds of DDL, blocks, savepoints, COPY, and psycopg's prepared statements and pipelines, with one lane and two, beside `apply`, cuts, pauses and slow sites.
In about 100,000 commits no row was lost, and no rows that were answered differed. Directed cases held for `await_holders` (groups, report copies, rewritten home tables), for blocks
that outlast a TRUNCATE, a DROP or a rewrite, and for sequences altered under load, which repeated no value. Five defects were found, and fixed:

- A CHECK was made over rows that broke it, if its transaction had [widened the column](bugs/check_is_proved_under_narrower_type.md) or it [read a setting](bugs/check_is_proved_without_its_session.md).
- A migration failed on rows that it [had mended](bugs/mended_group_rows_fail_constraint.md), or [would have](bugs/constraint_fails_on_row_it_would_mend.md).
- An error of COPY or Parse under a savepoint [did not hold at COMMIT](bugs/early_error_need_not_hold_at_commit.md).

No node was killed and no port retired. The changes in 61d6deb and 0e4c5b4 were only read, and 90a1db8 and 3520611 were not examined.

90a1db8, a change to the simulator's check of versions, was read later by someone else. It was stricter than what it replaced in every case: it took the floor from the lost site's own turns and from
the catalog, and added a demand. What had been looser was 71d9ef3 before it, which first allowed a jump. 2bb24ed took both out again, and `check_version` and `check_past` are as they were at `a4fe59d`.
The floor is now added in the SQL layer, where no simulated client looks at `_version`, so only the scripts on real processes check it.

Someone else then tried to break those fixes. Of 149 migrations that were compared with PostgreSQL 15, half were refused (`0A000`), two failed with another code than there, and one led to a defect:
a CHECK was [proved in UTC for a session in another zone](bugs/check_is_proved_in_another_zone.md). A migration could also be [refused by its own trial](bugs/migration_is_refused_by_its_own_trial.md). Both are fixed.
After the fixes, 346 migrations wrote bad rows, mostly mended them, renamed and widened a column and added a constraint, beside bad writes at three sites, six kills of a leader and one cut.
None of the 118 that were acknowledged left a row that broke its constraint. Whether each of the other ones had to fail was not checked.

psycopg 3.3 had now and then said "cannot exit pipeline mode while busy". It does so whenever the error comes at Sync, as that of a deferred foreign key does: 30 times of 30, here and on PostgreSQL 15 alike.
Some 7,000 pipelines with errors only in their statements never gave it. Moving Berlin in 1850 to the refusals (415c2f8e) is right: that refusal is documented, and the test demands its code.

## A leader that is no voter yet, the limit on a row's values, and what a restore could lose

- **A node that stands before it is a voter.** No fault found. It counts its own vote, but only after a census of all, and only if its log is as advanced as the best: on those terms it could already vote for another.
  Its own copy commits nothing until it is synced, and it serves no client until it is a voter. Both new scenarios were run 96 times more, with writes at every node, a cut link, and a loss of power at one, two or all
  three nodes from 0 to 1.5 s after the election. The simulator's checks passed each time. That was at three nodes only, and the runs were not kept as tests.
- **The limit of 70 MiB.** Only the node that runs a transaction checks it, so copies cannot differ. A definer function under `tidemark.restoring` does not get round it. It [counted dropped columns](bugs/dropped_array_keeps_row_from_growing.md), which is fixed.
- **Backup and restore,** at one site, comparing binary COPY and the schema's dump. Tried: the extreme values of each type, deep JSON, values and rows at the size limits, 21 types of key across pages, keys of 8 KiB, 0 and 1,600 columns,
  23 changes of type, odd names, NOT VALID checks, identities, sequences at their ends, roles and a request id. All that SQL accepted came back. A NaN loses its sign bit, [as with `pg_dump`](backups.md#a-second-review-of-backup-restore-and-load).
- **`load`** [misread some line ends](bugs/load_misreads_line_ends.md), which is fixed. A fill and a reseed each brought a holder rows of 64 MiB, large arrays and keys of 6 KB unchanged.

## The shares of roles, and a slow search

The spare places [let many roles take a node past its memory](bugs/many_roles_take_a_thread_each.md), which is fixed. The entries of the other bugs say what their review found.

`reading_a_new_copy_from_before_its_fill_is_caught` takes minutes because it tries one seed after another, and its first catch came at try 328 of the 3,000 allowed.
Of about 1,500 seeds, 17 caught that mistake. So it needs about 90 tries on average, and is nowhere near failing.

## A review of the late fixes to joining and retiring

Someone who had not written `a69d5de0` read it, and attacked it in the simulator and with scripts. Its keeping of a dropped copy had [two faults, and perhaps a third](bugs/dropped_copy_wins_though_not_whole.md), of which one lost
every row of a table. Those are fixed, as are [a group's dropped copy](bugs/groups_dropped_copy_loses_to_member.md) and [a backup's unrecognised tables](bugs/lost_ports_backup_fills_remade_table.md).
[One case](bugs/settled_site_drops_write_that_it_has_read.md) was mended later. Reading found no way to split the voters on the schema, or for anybody but an administrator to read sealed rows. 150 new seeds each of `--reshape`, `--retire` and `--mixed` passed.

`a_node_that_loses_its_leader_names_a_site_that_has_joined_since_it_started` is as strict as it was. Joining now uses up a change's number, so the test must wait for the next one to cut the node off at the same moment.
The test of the only founder [no longer reached its rule](bugs/lost_only_voter_ends_all_ddl.md), which now has a test of its own.

## Filled feeds' order, and tables made after a loss

Somebody who had written none of `a3640ff6`, `58fdc562` and `0dab44bf` tried to break them, and found no defect.

- **No version or `seq` was given twice** through two losses in a row, each of a port that wrote while cut off, in tables made before, during and after a retirement, with TRUNCATE, rewrites and a rename.
  Versions also only rose through `retire --backup` and a restore. No table happened to be made while the rows were sealed. By the code it then takes the whole floor, which is safe.
- **Filled feeds** were tried in the simulator with seven mixes of limits and of older and later changes. None had a hole, or lost changes before its limit of age or size.
  The open segment's changes can outlive later ones that were filled in. They do not count against the limit, so they push out nothing.
- **The pinned bytes** differ only by an inbox's new fields, which are optional or have defaults. No state record of `a4fe59d` is decoded at all: its folder has format 6, and is refused unchanged.
- **Two cures for [the raised numbers](bugs/lost_port_raises_numbers.md)** were tried, and each gave a wrong answer. Each now has a script that would catch it.

## The fixes of setval

Someone who had not written them tried to break `605f90a7` and `94613bda`. Eight clients at three nodes drew 23,000 values beside 1,500 calls of `setval`, in functions, savepoints, strings and rollbacks,
half of the time under kills and pauses. A value could repeat only if it had been drawn before a `setval` to below it. Among draws that committed, none did otherwise. Nor did any in eight directed cases with two sites.

- Three bugs are fixed: [draws after a `setval` that is rolled back](bugs/draws_after_setval_are_given_twice.md), [a RESTART beside a stock](bugs/stock_hides_draws_from_restart.md),
  and [a stock that outlasted a rolled-back `setval`](bugs/stock_outlasts_rolled_back_setval.md).
- A block that fills a stock by its own draws, and then sets the sequence to its last value, gets `40001` though nobody else draws. That has no effect, and P20 does not say that a block must commit. A `setval` past the stock commits.
- `0A000` for a failing constant that PostgreSQL never computes is a refusal, as P93 allows.
- The changed last case of `a_setval_backwards_outlasts_a_rollback_unless_others_may_have_drawn` is sound. It had demanded a warning where nobody drew. It now demands one after a draw, and the new test demands the exact next value without one.

## Elections on bad disks, taken together

Someone who had not written them tried to break `9f9145e2`, `562d8e05` and `61218b84`, and then `ae8713ca`. No fault was found.

- **Elections.** Writes to the log end in order, and a vote for another leaves only once it is synced. So a winner whose term is synced has its whole log synced, and is Raft's usual case. Any other winner has synced
  votes from a majority without itself. Each of those has compared logs with it, and any two majorities share a member, so a term has one leader, which holds every committed entry. With a minority of the disks lost or old,
  a census still hears of that term, and a leader of an earlier one can admit nobody. A node of two cannot win unsynced, and one of four needs all the others. A node that is alone commits nothing until it has synced.
  The fix's test fails without it. Of 3,200 new seeds with `--disks` and 1,000 with `--even`, all passed but one [slow comparison](bugs/small_steps_slow_comparison.md).
- **Inherited request ids, and half a backlog.** These were read, and no case was staged. The ids are compared only among members, which apply one log. A window with nothing on its way always sends a chunk, however large.

| changed test | judgement |
| --- | --- |
| `sql/check.rs` | Sound. It excuses only the lost site, and only if the first schema was made after its rows were gathered. That site does say `42P01` in spite of `tidemark.after`, but it is running against the operator's word that it was stopped. |
| `hot_rows.rs` | As strict about what a block sees. It allows the UPDATE only the errors that COMMIT was allowed, and `40001` still fails it. Its twin in `hot_sessions.rs` allows none. |

## Request ids that wait midway, and a pool's test in a block

Someone who had not written `4c04a00b`, `a94a6a57` and `2c1d5d1c` read them, and sent 30 pairs of requests to one node: with sequences, settings, DDL, cursors, suspended portals, 1,500 Flushes, and a block of 20,000 calls.
None took effect twice or hung. A block's first `SELECT 1` [could make its repeat another request](bugs/constant_makes_repeat_another_request.md), which is fixed.
The known issue [repeat_gets_no_answer](bugs/repeat_gets_no_answer.md) left out some ways to hear `55T05`, which [have been dealt with since](bugs/like_request_is_told_it_committed.md). No node was killed, and the change to `retire` was only read.

`other_request_is_told_it_committed.py` and the fingerprint's unit test only demand more. The COPY case that left `repeat_gets_no_answer.py` passes now, and `repeat_waits_midway.py` demands its like.

## A second review of the dropped copy that `retire` keeps

Someone who had not written `84bea227` ran about 1,000 random scripts in the simulator, at three sites. They varied the moment of the loss and of each site's settling, with cuts, changes of leader, restarts, short streams, relays and a group.
About 2% stopped early. In those looked at, the script had told two of a site's nodes to leave, or the check of eager peers still went by the old placement.
Of the rest, none left an empty table or a hole, or lost a surviving member's write. They did not compare with what the dropping site had read, and were not kept as tests.
A script that reorders two packets [did lose a row](bugs/overtaken_packet_leaves_hole_in_dropped_copy.md), which is fixed. Three suspicions are [unsettled](unsettled.md). The change to `retire --backup` was only read.

The changed tests are as strict as before. The pinned state has gained one `false`, and the two moved tests assert the same. A node in a process group of its own is still killed when its test ends or panics,
but outlives a test program that is itself killed, as the nodes from `up` do.

## The wait for the site's rest, `load` against COPY, and the rows of a COPY

- **The wait of 15 s.** Four long eager writes at a time queued at a site of three nodes, with one lane and with two. A `statement_timeout` and a cancel each ended the wait at once. No refused write took effect through a cut,
  a pause of the leader or its death, and no acknowledged one was lost (56 writes). A write that began during a cut got `55T01` within 3.1 s. One that was already queued heard of the cut only at its turn, up to 6 s later.
  [Too many at once were still refused](bugs/queued_long_writes_are_refused.md), which was fixed later.
- **`load`** was compared with PostgreSQL 15's COPY on about 650 random files, a hundred of them resumed and twelve of several batches. It [lost rows after an end marker with the wrong line end](bugs/load_misreads_line_ends.md), which is fixed.
  Two differences lose nothing, and are left: `--header` skips a first line that COPY takes for the end marker, and some files with mixed line ends are loaded whole.
- **A row of a COPY** [was not reserved while it was read](bugs/copy_row_is_read_before_it_is_reserved.md), which is fixed. `a_row_of_a_copy_is_reserved_even_if_it_is_then_refused` asserts what it did before, and fails without its fix.

## The wait for a site that drops a copy

Someone who had not written [this fix](bugs/settled_site_drops_write_that_it_has_read.md) found no fault in it. In the simulator, no row that had been read was lost and every removal ended: for a group's copy, with the new holder
reseeded at `switch`, and with each site lost while the writer waited. 1,160 new seeds of `--reshape`, 1,600 of `--retire` and 720 of `--mixed` passed. With real processes, neither a reader nor a writer could read a sealed leftover or a filled heir's rows.

- `settled_site_drops_write_that_it_has_read` loses its row if the writer does not wait for the switch, and also if it does not wait for the holders afterwards.
- The first test of an overtaken packet now has two guards behind it. It fails without both, and passes with either. The second fails without the logged order.
- `second_loss_locks_last_copy_away.py`, which the open bug's script shares, could have crashed on a status that came late. It now says that it was not staged.
- An administrator's query of a leftover that names no owner finds none of its rows, and no error, as for any rows that a site does not hold.

## Stocks beside a RESTART or a rolled-back `setval`, and a block's first constant

Someone who had not written `e6e7d99f`, `04e4b516` and `e0eb1930` found no fault in them, on one node with no faults. Twelve directed cases had a stock beside a RESTART or a `setval`, with savepoints, errors and a busy second client.
Six blocks with and without constants were each repeated as all six, in one string and apart: 144 repeats. None took effect, every true repeat got `55T05`, and every other INSERT got `55T06`.

## Values set aside after a `setval`

Someone who had not written `fc5430f7` tried to break it. No value was given twice with a descending sequence, a `setval` off the sequence's steps or outside the site's first block,
a `FOR UPDATE` between the draws, or a kill of the leader or of the block's own node while a range was noted.

- It brought one new bug, since fixed: [a block's own stock gets its draw refused](bugs/draw_after_setval_is_refused_by_own_stock.md).
- A restore gives again the values that an open block had set aside at the backup, as the fix's entry says.
- The exemption for a transaction that has had no answer now has a script, which fails on a build without it.
- `draws_after_setval_are_given_twice.py` keeps its first two cases and their verdict, and only adds to them. All ten of its cases of repeats fail without the fix.

## Overtaken packets, the versions of `retire --backup`, and forked copies

Someone who had not written `dde01002`, `61d6deb8` and `0e4c5b44` tried to break them, and found no fault.

- **Overtaken packets.** In 400 simulated runs a writer went on through the end of a change while its packets were lost, repeated and reordered, and one leader crashed. The copy that was kept always had all that had been read, and no hole.
  Twelve of those runs are now `the_copy_that_is_kept_has_no_hole_however_packets_are_reordered_at_the_switch`.
- **Versions.** On real processes, three runs each lost three ports in turn, heirs among them, after unsent writes. Most were retired with `--backup`, and tables were made in between. Of about 700 versions, none was given twice or went back.
- **Forked copies** were only read, and their two scripts run again.
- A second site was lost at each step of a gathering. `backup --without` saved every survivor's own rows each time, and a group's rows could be exported from its surviving member.
  Losing one at the other steps of a retirement found [one state](bugs/loss_before_acceptance_leaves_no_way_out.md) and [two more](bugs/site_lost_at_removal_leaves_no_way_out.md) with no way out, which are fixed.

## Random programs beside PostgreSQL 15, a migration's own trial, and early errors

Someone who had written none of it ran about 1,950 random programs, with 465,000 statements, on real nodes and on PostgreSQL 15. They had random tables, indexes, keys, views and functions, with writes, savepoints
and ALTERs between the queries. A quarter of the statements went by the extended protocol. Some programs ran at two sites, with groups and copies, and the later ones also had COPY and replayed the change feed.
About 5,000 random PL/pgSQL functions were compared too. No row was lost. No node was killed, and sequences were left out.

- The worst find was [an IN list that gave wrong rows at a copy](bugs/in_list_reads_clamped_copy.md). The others were [conversions in NULLIF and IN](bugs/nullif_and_in_convert_otherwise.md),
  [an orphan behind a change of type](bugs/deferred_check_misses_retyped_parent.md) and [MATCH FULL under a deferred key](bugs/match_full_is_not_deferred.md). All are fixed.
- **`c468803e`** let no bad row through: not in 435 migrations that were compared with PostgreSQL, nor in 383 beside bad writes at two sites, of which 148 committed.
  But a migration could still [lose to its own trial](bugs/migration_loses_to_its_own_trial.md), which is fixed.
- **`e51abe81`** was tried with 31 failing statements, each sent in four ways, with and without a change of the schema. [Errors of class 22 did not hold](bugs/literal_error_need_not_hold_at_commit.md), which is fixed.
- Also seen, though none gives a wrong row or breaks a constraint. The first two have [since been fixed](bugs/rare_errors_differ.md), [`SET DEFAULT`](bugs/set_default_check_is_deferred.md) among them.
  PostgreSQL promises nothing about the third.
  - PostgreSQL fails in some places where we go on: on an UPDATE that keeps a key which already breaks a `NOT VALID` foreign key, at once on `SET DEFAULT` under a deferred key,
    on dropping one of two equal UNIQUE constraints under a foreign key, and on some uses of a record variable.
  - We fail, with no effect, on a `numeric` as large as 1e32765, on a `date` after the year 294276, and on a change of type under `DEFAULT NULL::old_type`.
  - Which of two equal values is shown, such as `1.0` and `1.00`, and which rows reach an expression that fails, can differ with the plan.

## Wide restored rows, and a lost port's backup

Someone who had not written `e6dd8cb1`, `c7393049` and the tests beside them tried to break them. Six bugs are fixed: [copied rows that opened before the ids were in](bugs/copied_rows_open_before_backups_ids.md),
[advice that deleted both rows of a pair](bugs/moved_row_is_named_under_both_owners.md), [a renamed table that was skipped](bugs/unrecognised_renamed_table_is_skipped.md), [tables matched by name](bugs/table_matched_by_name_is_loaded_wrongly.md),
[a row counted twice](bugs/restored_row_is_counted_twice.md) and [dropped values](bugs/dropped_values_get_update_refused.md). [One](bugs/older_row_of_arrays_and_bytea_is_left_out.md) was fixed later.
With those fixes, a port was killed at ten moments of a transaction that drops a column and updates a row. Each `retire --backup` ended, the repeat got its first answer, and no holder read a NULL in that column.

| test | judgement |
| --- | --- |
| `restored_row_outgrows_restore.py` | Stricter. It used to end at a refused ALTER, and now always demands that the backup and the restore succeed and that the rows are there. It fails without the fix. A later change let it skip after any error of its COPY; now only a passing refusal does that. |
| `a_backup_with_a_row_that_cannot_be_restored…` | As strict. It gained one statement, which takes off the mark so that the row can still be made, and asserts all that it did. |
| `random_schemas_behave_alike.py` | It has one fixed seed, and waits two minutes for anything. Nine runs at a load of about 100 passed. In the four whose answers were kept, three of them on one shared core, those were the same but for the passwords' salts. |

## Summaries in SQL, and the fixes of that review

Someone who had written none of it read how a query's summary is worked out, and sent about 180,000 random statements to a holder of copies, to their owner and to PostgreSQL 15. They were queries, writes that read
a copy, and PL/pgSQL blocks. The holder always agreed with the owner, and no rows differed from PostgreSQL's. With the build of `2ac84a1`, the same statements show the IN list's bug within a minute. No write ran beside them, and no node was killed.

- **`cffc8286`** held in 3,000 random lists and NULLIFs over the number types. A [long string beside a `name`](bugs/string_is_cut_to_a_name.md) was cut short, which is fixed.
- **`7b96bd42`** agreed with PostgreSQL in 1,250 random blocks under MATCH FULL. None of 14 changes of the schema let an orphan past a waiting check.
- **`e66cc317`** was tried with 25 statements at Parse, also under a request id. A block got `40001` only where the error no longer held.
- **`59f257ef`**: no answer's digest is stored, and request ids in a folder and a backup of `2ac84a1` are still known. A block now commits if a table that it has read was replaced by one with the same columns and rows.
  Only the OID in its row description is then out of date. An OID that it has read as a value must still hold.
- On the way, [that folder's tables could not be read](bugs/wide_row_mark_hides_older_tables.md), [a whole row as JSON could be wrong](bugs/whole_row_as_json_differs.md), and
  [an UPDATE under a writing WITH was checked too early](bugs/update_under_with_depends_on_order.md). All are fixed.

## The backstop on memory, waiting COPYs, and each kind of role

Someone who had written none of `84e28397`, `4cf463c7`, `a552e240` and `9a278537` tried to break them.

- **`alloc-metrics` 0.1.1** was read whole. It passes all four calls on to jemalloc unchanged, and counts only those that succeed. Its counter has no destructor and allocates nothing, so it is safe while a thread ends.
  Its lock is compiled out, and its counter would take centuries to overflow. It is under MIT or Apache-2.0, and the Debian package lists it with the other libraries.
- **The backstop** changed the outcome of none of 12 honest loads, which were also run on `2ac84a1`: long loops, blocks of hundreds of statements, savepoints, rows of 4 MB, many regular expressions and large updates.
  A stop under a savepoint left the rest of its block whole. Functions have no exception handlers that could catch one. Only a run's growth counts, so a reused thread starts afresh, and a run frees little on other threads.
  A replay at COMMIT is a run of its own and could be stopped where the first was not, but then nothing has taken effect. We did not get that to happen.
- **COPY** lost and doubled nothing in 477,000 rows, sent as text and CSV in blocks of up to 20 COPYs with savepoints, each request twice under its id, while the leader was killed six times.
- **`copy_row_is_read_before_it_is_reserved.py`** is stricter than before: it keeps its first row, adds one that is converted, and allows 512 MiB in place of 640. Nine runs on a busy machine, three of them on one core, peaked at 267 to 289 MiB.
- **The new hostile attacks** wait for conditions, and retry what a busy machine may refuse. An old one could fail by chance, through [a real bug](bugs/long_value_unseats_leader_later.md), which is fixed.
- **Rights** were attacked on one node, as a role with none, a role with a few grants, a reader and a writer. That found [one hole](bugs/any_role_copies_as_a_restore.md), which is fixed, and no crash.
  About 150 statements went through views, defaults, definers, subqueries, RETURNING, ON CONFLICT, cursors, DO, COPY, EXPLAIN, the feed, the catalogs and settings. About 30 cases renamed, replaced or dropped
  tables, functions and roles under open connections, revoked before a COMMIT, read at old positions, or reused another role's request id. And 14,800 statements from `tests/sql`, most of them mutated, caused no panic.
  Not attacked: the ports for peers and operators, and rights across sites.

## Second losses, an idle port's backup, and the wait at `switch`

Someone who had not written `6545d292`, `81a678b6`, `79138647` and `004daaf6` tried to break them.

- `004daaf6` held only within one run of `retire`: [a second run accepted the row](bugs/second_removal_accepts_moved_row_twice.md). `backup --without` [left out a group with a surviving member](bugs/backup_leaves_out_group_of_lost_member.md). Both are fixed.
- **The wait at `switch`** has a way out. The waiting site goes on writing, and can itself coordinate the writer's removal and be its heir (`a_site_that_waits_for_a_lost_writer_can_write_and_can_retire_it`).
  With the wait taken away from a group's members, `a_member_does_not_settle_away_a_groups_dropped_copy_that_was_shown` loses its row.
- `second_loss_locks_idle_port_away.py` is stricter than before. It keeps the old case, wants `42501` where any error would do, and adds a backup and a restore. It only repeats a read that is refused for the moment.
- `preview_names_copy_that_is_then_dropped` is as strict. It no longer waits for the copy's site to settle, since that was the bug. It still compares what is shown with what is kept, and now reads the row too. Its script only ran that test.
- `a_dropped_copy_that_is_erased_just_before_the_removal_does_not_replace_the_new_one` is as strict. The old order of events can no longer happen. The removal still names a copy that has been erased, and the check is the same.
- In `interruptions.rs`, the checks for one lost site are unchanged, and those for two excuse only each one's own unsent end. But every trial could start B again, which would have hidden a crash. That now needs B to have logged its removal.
- [The proof](bugs/lost_port_raises_numbers.md) that a lost port's numbers must jump holds. The survivors cannot tell its two histories apart, and a compare-and-set carries nothing but the number. It forces some jump by the heir's first change, and not this size of jump.

## The queue of long writes, leases at a reseed, and checks that ask ahead

Someone who had not written `9b9c9674`, `5b69bc1e` and `449b90d2` tried to break them. No wrong answer or lost write was found.

- **Leases.** A lease only saves retries. Its COMMIT runs again under both rules, and every fence at the reseeded peer is still given up, so one that survives admits nothing. This was read, and the simulator's seeds were run.
- **Checks.** A range that was asked ahead is judged only if the walk arrives just where it begins. On real nodes, a wrong change was found at three places in feeds of over 50,000, and a sound feed raised no alarm.
- **The first seeds.** 96060436 (`--schema`) and 97000629 fail at `2ac84a13`, and pass there with only these two fixes added. 98309104 no longer failed at `2ac84a13`.
- **The two former `known_issue_…` tests** keep their workloads and limits, and demand the opposite outcome. They are as strict.
- **The queue** had four gaps, which are fixed: [crowded runs](bugs/crowded_long_writes_are_refused.md), [large writes](bugs/large_write_is_left_out_of_queue.md), [large requests](bugs/queued_large_request_ends_unknown.md)
  and [a lost cancel](bugs/lost_cancel_leaves_write_queued.md). A write that begins during a cut is refused although it queues until after the heal, and queued writes go on to the next leader. Both are now tests.
  - Every wait ends, since only the end of an older transaction renews it. But the order is by age and not by role, so one role's many writes delay another's long ones.
  - A queued write whose node dies stays in the queue, and may commit minutes after its client lost the connection. P5 allows that, and a request id makes a repeat safe.
  - P50 and P131 were not reworded. The wait in this queue is none for another node.
- **`queued_long_writes_are_refused.py` had been made looser**: it excused all refusals that came within 15 s, which one of its bug's own causes gave. That is undone.
  It now excuses a refusal only if the node has logged a run of a second, where at first it had timed one read afterwards.

## Repeats that wait midway, and a block's own stock

Someone who had not written `bcf0d1dd` tried to break it. It had brought two bugs, which are fixed: [the repeat of a committed request heard an ordinary error](bugs/committed_request_hears_plain_error.md),
and [100,000 small rows were refused](bugs/promised_rows_refused_for_early_answers.md). Of the scripts that it changed:

- `repeat_with_look_up_before_copy_is_refused.py` is stricter. It demands the first answer where it took `55T05`, and still counts the rows.
- `repeat_waits_midway.py` is as strict. Its helpers only moved, and gained a step that it does not use.
- `repeat_gets_no_answer.py` is as strict. Its two old cases are fixed, and `repeat_is_described_with_new_columns.py` and `like_request_is_told_it_committed.py` demand their answers.
- `draw_after_setval_is_refused_by_own_stock.py` has its old case among 32, and demands more of each. It no longer says NOT STAGED if the node kept no stock, so that would now pass unnoticed.
- `unanswered_draw_after_setval_is_refused.py` had stopped testing its exemption: it passed on a build without that. It now also has another client draw meanwhile, and fails on such a build.

Six clients then sent 1,500 requests of six kinds, each until it had been answered three times, through 32 kills, pauses and wipes. None took effect twice, no answer differed, and no value was given twice.

## The simulator's runs with a sudden loss or unique indexes, and five fixes that they led to

Someone who had written none of it read these, and tried to break the fixes.

| fix | judgement |
| --- | --- |
| `80dc0f9b`, a last try's lease | It closed one of three ways. [The other two](bugs/hasty_writer_spoils_last_try.md) are fixed. |
| `adb0a0bf`, the choice of a coordinator | Staged on four real sites, `retire` was refused by a build from before it, and ended with it. It did not help [the only admin site left](bugs/site_stays_at_replaced_fence.md), which is fixed. |
| `1535c4ed`, no digest for a removed site | It hides no true difference. It changes only the answer to a site that has been removed, whose question would be dropped if it came a moment later. |
| `7ddcf4a9`, a forgotten feed | No break was found by reading. It takes out of the segments only the strands whose pages it deletes, so no page is left that is never trimmed. |
| `1df2455f`, a short page | No break was found by reading. A full page has at least one row, so a second scan always suffices. |

**The older kinds of run.**

- `e8a15d05` left them as strict. `unreached()` demands every path that it did. Each new rule for lost writes needs a sudden loss, and each new code needs a client that makes a unique index.
- `bdf18f6c` made them a little less strict, and rightly. A node that loses its log beside a foreign folder that it had set aside now counts like any other foreign disk, so such a site may need the operator sooner.
  Healing unaided is promised for a minority of disks, and two of four are none. The site must still give advice, heal and keep every write.

**The allowances in the new kinds.**

- A lost write may go if it reached only a copy that was dropped or undone. The documents grant that, and `apply` warns of it.
- `55000` was allowed for any write to a table that anybody had tried to give a unique index, and `23505` for any new index in a run that loses a site. The documents grant less.
  Now a `55000` needs a write that repeats a value, and the lost site excuses no `23505` on a connection that has seen its rows gathered.
- `42501` for a unique index at the switch of a handover is the refusal of a write to rows that the heir does not own yet. The documents named only writes, and now name this too.
  The check allows it at any time of such a run, as it does for those writes, so it would miss one that lasts.
- Not looked at, though nothing excuses it: after a sudden loss the usual clients do not check that unaccepted rows are refused, nor replay rows of which no copy was left, even from before the loss.
  Which copies are left is taken from the plan. 200 seeds of `--mixed --unique` reached `LostAtFence`, `LeftoverKept` and `TrialExpired` 11, 7 and 148 times, and `tests/seeds.rs` now searches for each.

## Dropped columns, a backup's request ids, and the order of schema changes

Someone who had written none of it tried to break `69bbcd36`, `3cc92ca7` and `eeb65267`. Two bugs are fixed: [an UPDATE with no bound on its memory](bugs/restoring_update_exhausts_memory.md), which the last of them had made, and
[a load that outlasted `--timeout`](bugs/backup_load_outlasts_timeout.md).

- No value was erased by a DROP COLUMN that was rolled back, undone under a savepoint, or refused during a cut. A reader from before the drop still had the values, by the table and by its index.
- `retire --backup` was killed while it loaded 3,000 request ids: alone, with the heir, and with its progress file emptied afterwards. The rows stayed sealed, and a second run ended the retirement, with the backup or without. With it, every repeat that was tried got its first answer.
- The last change to `restored_row_outgrows_restore.py` is stricter. An error of its COPY that is neither `54000` nor a passing refusal used to skip the script, and now fails it. Its verdict is as it was.

The same person reviewed [the order of schema changes](fencing-the-schema.md), and **found no lost write and no wrong answer**.

- **Read:** `core/src/leader/schema` but for `trust.rs`, `core/src/site/schema.rs`, snapshots, the plan cache, trials, the building of indexes, rewrites, foreign keys, clean-up, and how they meet summaries and changes of placement.
- **Replayed:** three sites with a group, home tables, copies and report copies, in one lane and in two. Each site sent random DDL beside reads and writes: columns, types, TRUNCATE, indexes, constraints, functions, views, savepoints, and rewrites of 4 MB.
  Nodes were killed or paused, links were cut one way or both, `apply` changed the group and the order, or a site handed over. In 17 runs, about 120,000 transactions committed, 1,600 of them with DDL.
  In the order of their positions, they ran on PostgreSQL 15 with the same rows: those of every statement in a block, and of the last in any other request. Errors were not compared.
  Seven earlier runs stopped where PostgreSQL fails and we go on: it checks UNIQUE row by row, and checks a `NOT VALID` foreign key again when a transaction updates a row twice. The later runs allowed for both.
- **Lost sites:** in 20 runs the site that made most changes was killed amid them, and retired. The survivors agreed, their indexes matched their tables, and every valid constraint held.
- **Sequences:** in one run without faults, six nodes drew 22,000 ids beside restarts, renames and TRUNCATE. None was given twice between two restarts.
- **Not covered:** joining sites, lost disks, and the extended protocol.
- **Seen and left:** a table that takes another's name has [its own feed](bugs/feed_restarts_silently.md), and a reader of the earlier one is not told. The documents now say so.

## Formats since `2ac84a1`, and the last fixes in SQL

Someone who had written none of it read each change to a stored or sent record since `2ac84a1`. Six fields are new: `Table::has_wide_rows`, `RequestId::answered` and `locks`, `Header::locks`, `Supply::own_stock_ends` and
`Returned::queued`. Each comes after its record's highest number, and has a default or is optional.

- **A folder of `2ac84a1`** had five sites, a group, a home table, sequences, views, a function, a role and indexes. It had been through an `apply`, a handover and the loss of a port. All its nodes were killed under load, and started with the new build.
  All 3,170 acknowledged requests were there, about 500 repeats took no second effect, no value of a sequence came twice, and `check` passed. A backup and another handover then worked. The older build's backup restored.
  Views follow the fixes since: one has PostgreSQL's keys in its JSON, and after a restore a `nullif` of a `date` is a `date`.
- **`43f1baec`** agreed with PostgreSQL 15 in 1,776 statements, which combine 37 outer joins with windows, groups, LATERAL and writes. Another 592 got `0A000`.
- **`9b8fa75d`** agreed in 2,000 statements with one part that writes the table. After 2,000 more with several such parts, upserts and writing functions, no duplicate was left, and each index agreed with its table.
- **`37b95219`** agreed in 510 comparisons with a `name`, and in 143 of 144 blocks under SET DEFAULT. In the other, PostgreSQL's primary key failed on the order of the rows.
- **`ef01035e`** is as strict as before. No assertion, limit or fault has gone. The old order could let the change end before B was paused, and the test needs it not to. A paused node takes up the heal when it resumes.

## A group's backup from a survivor, and the ids of an earlier loss

Someone who had not written `81039969`, `88901846` and `7edec031` tried to break them.

- Three bugs were found and fixed: [a sealed group lacked a survivor's write](bugs/backup_lacks_survivors_write_to_sealed_group.md), [a member that returned tore a transaction](bugs/backup_tears_group_when_member_returns.md),
  and [a second removal opened a doubled row to writers](bugs/second_removal_opens_moved_row_to_writers.md). The last had been recorded as a cost. So had [the gaps in lost members' writes](bugs/backup_has_part_of_lost_members_transaction.md), which break P113 and are now an open bug.
- **`tidemark.without_sites`** gave nothing to a role that is no administrator, directly or through an administrator's `SECURITY DEFINER` function. `RESET ALL`, `DISCARD ALL` and the end of a `SET LOCAL` each ended it.
  An administrator's write that rested on such a read got `55T02`, in one piece and in a block. No pooler was run: a plain SET lasts for the connection, like any other.
- `interruptions.rs` is stricter, by reading. B is started again only if its log has the message of a peer that has told it of its removal. If B stops for any other reason before that, the trial now fails.
- `a_member_does_not_settle_away_a_groups_dropped_copy_that_was_shown` is as strict, by reading. What it waits for is still sampled before the retirement, and only asserted later, so that a lost row is reported first.

## Three changes to the checks of the promises

Someone who had not written `662abb59`, `bd6517c9` and `9c7001ce` read them. `bd6517c9` only adds a check.

- **`retire_and_apply.py`: the old check was wrong.** It demanded more than the list as first saved. P1 covers a minority of a site, and X22 says that retiring a lost port loses what it had not sent, with no exception for a group's rows.
  `retire` says so before it acts, with or without `--yes`: "All that it has committed and that has reached no other site will be LOST". The new check excuses only writes that the lost port itself answered, in the same half second as before.
  It is stricter in that it now keeps what either surviving member had read of the group.
- **`Model.notice_skip`: as strict.** It excuses one new thing, a compare-and-set that failed on the right version. Only for a lost owner, not before `retire` began, and only if a raised number bears the jump out later.
  Until the jump is first seen, one wrong failure of that kind could be taken for it. But the model then demands raised numbers in every later answer.
- **`mixed.py`: as strict.** A rollback never checked a deferred key, so a right refusal would have been called wrong. PostgreSQL must still refuse the write, now at any point up to its commit.

## The restart rule, the disks and a node's start

Someone who had written none of it read all of `crates/consensus`, the log, folder, snapshots, cache and write-back of `crates/store`, the start, stop and disk threads of `crates/server`, and the core's `storage` and `node/disks.rs`.
The consensus crate was also driven at random, by a program that was not kept: groups of three to five with two machines for a member, old and empty disks, hung and full ones, graceful stops, and links cut or held one way.

It found **five ways to lose an acknowledged write**, all fixed. Each was shown on the consensus crate driven by hand, and none on real processes. Four need two processes for one member, and one needs a site of five with two lost disks.

- [An old admission](bugs/old_admission_lets_replaced_process_vote.md), [a graceful stop](bugs/graceful_stop_vouches_for_replaced_disk.md) and [a replacement during the founding](bugs/process_replaced_at_founding_votes_empty.md) each got past the seats.
- [Two machines could each found the site](bugs/twins_each_found_the_site.md) with another member.
- [A leader counted a lost disk](bugs/leader_counts_lost_disk_after_census.md) after a census.

After the fixes, no two processes committed different entries in 24,000 random runs with faults from the first moment. In 127 of them the group asked for an operator, since most disks looked new or emptied (see X3).

In the order of syncs, the log's recovery, snapshots, trimming and full disks it found no lost write and no wrong answer. Those were only read. The simulator still gives each node one machine.

### Those five fixes, and two changed tests

Someone who had written none of `829325ce`, `dcf754b2` and `f8d41151` tried to break them. One was incomplete: [a candidate still counted a lost disk's vote](bugs/candidate_counts_vote_of_lost_disk.md). That is fixed.

- **Real processes.** Sites of 1, 3 and 5 nodes were founded 1,070 times before that fix and 334 times after it: staggered, with a node late, and with nodes killed, paused or wiped at the first moment.
  About half went on to rolling restarts, graceful stops beside a dead node, wiped and old disks, or a restart of all. In 165 an earlier build had founded the site, and was replaced node by node or all at once.
  Every node served again, none asked for an operator, and no acknowledged row was lost. A cluster of an earlier build that was killed under load started with all its rows too.
- **The consensus crate, at random,** with faults only around the founding and 6,000 runs each. With every disk kept, all healed, before the fixes and after. With a minority of old or empty disks,
  56 asked for an operator before and 39 after (X3). In 9,000 longer runs, most with two machines for a member, no entries differed. Neither kind of run found the bug above.
- **The harness of `consensus/tests/seats.rs`: as strict.** The earlier file passes unchanged on the new code. Three mistakes were planted (no process is superseded, a claim is not awaited, a dead rival counts as running),
  and each failed the same earlier tests under both harnesses. Cuts and held messages are off unless a test asks. A process that admits itself from its own log does what the core does, and only votes sooner.
  The harness proposes one admission for each term and process, so a new proposal has a test of its own in the core.
- **`value/tests/expressions.rs` (`d7a82d04`): the old test was wrong, and the new one is as strict.** PostgreSQL 15 answers the four expressions that now expect `0A000`, which is what P93 asks for,
  and says "value overflows numeric format" for the three that keep `22003`. All seven must still be refused, each with one code.

## Renewed sequences, and repeats that hear `40003`

Someone who had not written `e50e0a88` tried to break it. Three random runs had every site draw, set, restart and roll back 21 sequences of seven kinds at once, through a join, a cut, a retirement and a restore
into other sites. One began on a folder of a build from before that commit. None of 28,000 values was given twice. Blocks that set a sequence, draw and roll back, as Django's tests do, ran in 52 settings on both builds, eight of them 300 times.
Requests with large early answers were repeated in seven ways, and none took effect twice.

That found [a new refusal](bugs/draw_after_far_setval_is_refused.md) and [a gap in the fix](bugs/setval_leaves_falling_sequence_one_value.md), both fixed, and [an older bug](bugs/repeat_past_failed_lock_is_disowned.md), since fixed. Of the scripts that it changed:

- `like_request_is_told_it_committed.py` is as strict. Each case still demands one code, and `40003` is the one that P6 allows. The large request must now commit, and another under its id must still write nothing.
- `unanswered_draw_after_setval_is_refused.py` is stricter: it keeps its case and its guard, and adds one. The new case depends on a race, so it can miss the bug, but cannot fail without a `40001`.
- `setval_leaves_site_without_values.py` is stricter. It keeps its three sequences, no longer excuses a refusal, and checks each value. It now retries `42P01`, but only for a minute, and then does not pass.
- `draw_after_setval_is_refused_by_own_stock.py` could pass though no block had filled a stock after its snapshot. It says NOT STAGED again in that case.

## Fetches after a change, a store's extra time, and a restore's COPY

Someone who had written none of `518959df`, `a39a08df` and `95a5a762` tried to break them.

- **`518959df`** was compared with PostgreSQL 15 in about 30 blocks, with views, held cursors and PL/pgSQL loops. [Several changes escaped it, and it refused two harmless loops](bugs/cursor_misses_other_changes.md). Those are fixed.
  It still refuses, needlessly, after a `FOR UPDATE`, a write to an unrelated table, or a read of a table that the same block has made.
- **`a39a08df`** cannot keep a hung store in office: the allowance is capped at 4 s however many values wait, and the time that it is taken from grows until a batch is written.
  For 15 s, rows of 9 MB went to a site of three beside small writes, on a busy machine. The slowest small write took 0.15 s, against 0.55 s on `2ac84a1`, and there was no error and no new leader. That is one run of each.
- **Its unit test** `a_stall_is_excused_…` had to be replaced, since the old one required the early end that was the bug. The new one is as strict: it has exact values for no excuse, one, two, the end of each, and the cap.
  The simulator's new test also requires the handover once the value has been flushed.
- **Its sentence in `docs/guarantees.md`** weakens no promise. P59 names no time, the cap of 4 s was already in the code, and no answer or saved write depends on it. It is a cost in availability, and is recorded as one.
- **`95a5a762`** was read. The two other places that go by `tidemark.restoring` ask for the same right, or are in DDL, which only an administrator reaches.

## The second look at the queue of long writes

Someone who had not written `336c2417` tried to break it. No wrong answer, lost write or second run was found.

- **Repeats and cancels.** A repeat is good for one term, a node leads a term only once, and that leader remembers every sequence that is still open. A cancel names a sequence that is never used again, and finds only a
  transaction that has not committed. The simulator's checks held in 20 trials with large requests queued for 5 to 125 s, while the leader was killed, paused or cut off, with and without a cancel.
- **Two gaps are fixed**: [staged pieces piled up](bugs/queued_large_writes_stay_staged.md), and [writes behind crowded runs were refused](bugs/writes_behind_crowded_runs_are_refused.md).
- **What is left costs only time.** A queued request of over 64 KiB seldom goes on to the next leader. Its node last heard of it up to 30 s ago, so it gets `40003`, or is refused with no effect.
  If its cancel is lost, that too is made good only after up to 30 s.
- **`queued_long_writes_are_refused.py` was looser than at `2ac84a13`.** That one was wrong, since a read that is timed afterwards says nothing of how slow the runs were. But in the new one, any run of a second excused every refusal,
  even if the node's own other runs had slowed it, which is a bug. It now has the rule of `crowded_long_writes_are_refused.py`. Workload and limits are unchanged, and it still fails without the fix.
- **Chance.** The simulator's tests have none. Both scripts passed four times of four at a load of 170 on 32 cores. They excuse slow runs, but not a node whose own thread or log stands still for about 2 s.
- **The simulator's check of the 2 s is narrower than the queue.** It takes a write for long only if it has `Op::Compute`. Seed 207 once had one that read 100 changes of a group's feed, which the leader counted as over 30,000 units.
  It queued for 19 s and committed, and the check failed. The check [was wrong, and has been replaced](bugs/simulator_takes_long_write_for_ordinary.md). The report named a wrong answer, but only because that failure had cut off the write's receipt.

Someone who had written neither then tried to break `d4223a74` and `1535c4ed`, and found no break.

- **`d4223a74`.** By reading: pieces are discarded only where `LongRuns::next` has already dropped the prepared run, and a run that is kept for its turn cannot commit. Waits for a thread still end 15 s after the last older write.
  2,700 seeds in which three writes in ten were long showed no wrong answer and no pieces left. Two waited for memory for longer than the check allowed, behind [queued writes that keep theirs](bugs/simulator_takes_long_write_for_ordinary.md).
- **`1535c4ed`.** A script had a third member of a group remove the asker and write the group's rows, while the responder had not heard of the removal. That write is refused until the loss is accepted.
  By reading, an asker that only drops its copy begins its pass again at each step, before the owner stops asking it for fences.

## The new refusals, with real drivers

Someone who had written none of `45e08ee1`, `9984a472` and `d7a82d04` ran the same programs on PostgreSQL 15, on a build from before those, and on one after, each with one node.
There were 490 Django migrations that mix `RunPython` with a change of the schema, about 420 JDBC loops with a fetch size or RETURNING, and about 240 cases of `iterator()`, `loaddata`, `TestCase` and the cursors of asyncpg and psycopg.

That found needless refusals of [two kinds of loop](bugs/loop_over_tables_is_refused.md) and of [a rename](bugs/parent_with_deferred_check_cannot_be_renamed.md), which are fixed.
What else is newly refused either fails in PostgreSQL too, or is in [the list of refused fetches](../docs/sql.md). A [repeat that overlaps its first attempt](bugs/overlapping_repeat_hears_lock_timeout.md) was reproduced, and has since been fixed.

## Losses in a row, and backups between them

Someone who had not written `6a13450c` or `c595a47f` tried to break them, in 26 runs of five sites and two groups under load. Up to three sites were lost in turn, and `retire` was killed at random steps.
Some runs restarted survivors, slowed one, or changed the schema meanwhile. `backup --without` succeeded at every step. Where it was judged, it had every write that a survivor had acknowledged, and each group's total was right.
The next retirement went through whenever the earlier rows had been gathered, and was otherwise refused as documented. A doubled row stayed closed to writers through a third loss.

Two older bugs were found and fixed: [a request took effect again after its port's heir was lost](bugs/request_repeats_after_heir_is_lost.md), and [a restore hid a doubled row](bugs/restore_hides_moved_row_that_is_there_twice.md). Of the changed scripts:

- `second_loss_locks_idle_port_away.py` was as strict after `c595a47f`, which only turned a crash of the script, with no fault staged, into NOT STAGED. It now asks B's node itself instead of starting `tidemark status` for each look.
  Its faults, delays and assertions are unchanged. It staged both cases in all of nine runs, four of them on two cores shared with 16 busy loops. The old one staged its first case there too, so no gain was measured. A miss is still possible.
- `draw_after_setval_is_refused_by_own_stock.py` is as strict after `9984a472`. A wrong answer is reported before the guard is asked. It passes, and still fails on `2ac84a1`.
- `portal_tags_and_deferred_errors_differ.py` gained two cases in `45e08ee1`. PostgreSQL 15 passes it, and `2ac84a1` fails all six. Two pass by `0A000`, which it always allowed.
  The case that moved to `locking_cursor_shows_changed_row.py` had become a cursor's on the way, so no script had the portal. It is there now, and PostgreSQL passes that script too.
- `rare_errors_differ.py` is stricter after `d7a82d04`. PostgreSQL 15 passes it, and only the three new cases fail here. As it is expected to fail, it cannot guard the six that are fixed; `tests/sql` has cases of each kind.

## A replaced fence, a last try's lease, two bounds on memory, and a stricter check of duplicates

Someone who had written none of it tried to break these.

| fix | judgement |
| --- | --- |
| `191e6ee9`, leaving a replaced fence | No break was found. A later change is begun only by a site that knows that nobody can switch, or once every survivor has switched or deferred. A site that has only refused is neither, unless it is the one removed, and then it gets no reports. 306 scripted runs on three sites cut links at random around the fence, and undid, replaced or removed. In 23 cases a site fell back beside a later change, and none did in a change in which any site had switched. The 229 runs without a removal all settled, with every acknowledged write. |
| `bfbc1ba5`, a last try's lease | No break was found. Beside three writers with timeouts of 5 to 250 ms, at its site or at another of its group, each of 108 blocks committed by its third try, and the writers went on. |
| `c4988b58`, wide rows only by COPY | No break was found. A row of 137 MiB of arrays and one of 75 MB of text came back by `restore`, by `retire --backup`, and from a second backup. |
| `8a60b24d`, long index entries | It made `restore` [leave out a row](bugs/row_too_long_for_many_indexes_is_not_restored.md), which is fixed. With 30 failed indexes on 50 MB, the restoring node then took 453 MiB. |

**`e2f35cc8`'s check in `sql/unique.rs` is stricter, and sound.** By reading, it accepts nothing that it refused before: a lost site excuses fewer `23505`, and `55000` has a condition on top of the old one.
140 new seeds of `--mixed --unique` passed it, with 486 writes refused for an index on trial. It still does not ask whether an index was on trial at that moment.

**Its sentence on a handover did promise less.** It called a change of the schema that holds the heir's rows a write, and so allowed `42501`. That is right for TRUNCATE and a rewrite, which write the rows, but not for a new constraint.
With the port lost at `switch` the refusal lasts, and P129 promises `55T01`. The sentence is replaced, and this was [a bug](bugs/heir_refuses_constraint_with_wrong_code.md), which has been fixed since.

## The leaps of `draws`

The first form of `tests/promises/draws.py` met [a bug](bugs/setval_leaves_site_without_values.md), and its `setval` leaps were then made smaller. That changed a failing test's workload,
where the system was at fault. The bug got a script of its own and was fixed, but the check stayed weaker: it no longer passed a site's blocks on purpose, beside faults, a handover and a restore.

Someone who had written neither put large leaps back, and judged as follows before running it. The first form was never committed, so its exact leaps are not known. The new ones cover every case that the bug's entry names:
past the highest value that any site has shown, to 8e15, and by 1e6 to 1e15. The small leaps, the faults, the timing and every assertion stay.

- **`2200H` is always wrong.** A sequence takes at most 20 far leaps, and its reserve has room for about 40.
- **Two refusals are allowed, by their text.** Both are in [docs/sequences.md](../docs/sequences.md), and P93 allows `0A000`: a `setval` for which the reserve has no room, and a draw in an open block from values that only its own `setval` has brought.
  Neither shows a value. After the first, the client goes on from its lower value, so a refusal that had an effect would show as values given twice. Any other `0A000` now fails the check, where before it was only counted.
- **It also asks more:** after a committed `setval`, its client's next draw may not be lower. A run in which no far leap commits says NOT STAGED.

## Five more changes to scripts

Someone who had written none of them read each.

- **`queued_long_writes_are_refused.py`** (`3cdc0257`) excuses fewer refusals than before: only where the node's log shows a run that took a second even for its share of the processors.
- **`second_loss_locks_idle_port_away.py`** asks the node for its placement instead of running `tidemark status`. Its faults and assertions are the same.
- **`locking_cursor_shows_changed_row.py`** only gains a case.
- **`pg_sequences_lacks_last_value.py`** accepts no refusal of the plain query now, and gains cases. Its fix shows no role anything new, since every role could already read a sequence's own row.
- **`random_schemas_behave_alike.py`** leaves out `pg_sequences.last_value`, which was always NULL when it was compared. It still compares `nextval`.

One difference from PostgreSQL was seen meanwhile, and belongs with [`rare_errors_differ`](bugs/rare_errors_differ.md), whose script does not have it: `ALTER INDEX` on a missing index gets `42704` instead of `42P01`.

## Long index entries in a restore, shared ids, and who may restore

Someone who had written none of `970fb2e4`, `a72bc238` and `95a5a762` ran attacks on each.

- **`970fb2e4`: no break was found.** Rows of 60 MB of text, of 30 MB of zero bytes, and of values just too long for an entry came back under up to three failed indexes, one of which named a column 31 times.
  The rows, the list of indexes, a query and a unique index were as before. The restoring node took at most 530 of its 1,024 MiB.
  `retire --backup` postpones no index, since other sites are using it. It names the index and the row, and loaded the row once the index had been dropped.
- **`a72bc238` was incomplete:** it [named only the first thousand rows](bugs/restore_names_only_some_moved_rows.md), which is fixed. It was right about ids of `uuid`, `text` and an identity, quoted names, ids at the ends of its pages,
  two incomplete owners, and a target in which a port had become a group. A backup of the restored cluster does not call the rows incomplete, so they must be mended before one is made.
- **`95a5a762`: no break was found.** A writer set `tidemark.restoring` by `SET`, `SET LOCAL`, another spelling, `set_config` and at login, and also used a definer's function, directly and as a column's default.
  Its `"char"` beyond ASCII was refused each time, as was a [packed array](bugs/older_row_of_arrays_and_bytea_is_left_out.md) in its COPY. At each of three nodes, an administrator whose right was revoked was refused at once, and its open block got `40001`.

## The peer and admin ports, and a node that has been taken over

Someone who had written none of it attacked deployed clusters with TLS and `admin_sites`, with no credential or with one node's folder. **It found three holes, which are fixed, and a way to stop nodes, which is not.**

| what a node outside the `admin_sites` could do | now |
| --- | --- |
| [Become a superuser during a `backup`](bugs/backup_runs_sql_from_any_node.md), and set parts of the manifest that are not its own. | Fixed. |
| [Become a superuser as the heir of a lost port](bugs/retire_runs_sql_from_heir.md). | Fixed. |
| [Go on changing roles after `apply` had taken it off the list](bugs/former_admin_site_changes_roles.md). | Fixed. |
| [Make another site's leader exit, or exhaust its memory](bugs/lying_node_stops_other_sites.md). | Open. |
| Move every site's positions 900 years on, with one ping. `now()` and a request id were not affected. | Left: a wrong clock does the same. |
| Tell `retire` that it has the last copy of a lost port's rows. They are then shown as incomplete, "from the copy at" its site, and need `--accept`. | Left, and now documented. We did not go on to supply forged rows. |

What held:

- **The peer port** shut out a caller with no certificate, with another cluster's, with another node's name, or from a removed site, whose open connection was closed too. Another site got no snapshot.
  Frames that were too long, unfinished, damaged or nested ten million deep stopped no node, and nor did random bytes.
- **Rows.** Packets and reseeds for another site's rows, its request ids or the catalog, or in a third site's name, changed nothing that we could read. Nor did false ends for another site's feeds. Digests came only for what the asker's site holds.
- **A relay changed about 3,000 of one site's messages** in some 80 runs under SQL load, with indexes, foreign keys, groups, feeds and DDL: numbers, lists, keys and values. No node panicked. A few exited, all by the open bug.
  Damaged rows gave `XX001`, and the comparison of copies reported them.
- **The admin port** opened nothing to 91 pairs of method and path with no token, the node secret or a token's digest, and each token opened only its own. Oversized requests were refused. 720 mutated plans, sent with the right token, stopped no node.
- **Rights across sites.** REVOKE, DROP ROLE with a new superuser of that name, `tidemark.sites` and a lost membership held for tables, feeds and definer functions on open connections, and at the COMMIT of an open block.
  A site that was cut off kept the old rights and showed no later row, as documented. It took the changes from a site outside the list as soon as it met one.
- **SQL.** 33 statements, aimed at what has changed since `2ac84a1`, ran with all of a restore's settings on, as a role with no rights, one with a few grants, a reader and a writer, and as a superuser outside the `admin_sites`. None gained a right, and no error showed a hidden value.

Only read, and not run: forged changes of placement at the peer port, which are taken only from a listed coordinator. Not attacked: a lying member of the same site, which Raft trusts, the live page, and the bounds on crowds of strangers.

## A lost heir's request ids, and a feed that is filled again

Someone who had written neither attacked `2ce261c8` and `7ddcf4a9` on real processes. Neither broke.

- **`2ce261c8`.** In 12 runs on five sites and a group, three ports were retired in a row, alive or lost. The third had inherited from both others and was always lost, and the backup was from before the first or the second.
  `retire` was killed at a random moment in about half of the steps. All 270 requests in those backups got their first answer when repeated, and had one row each.
- **`7ddcf4a9`.** A build kept feeds for 40 s instead of an hour. A copy that was being added heard more than the one that was kept, its writer was lost, and it was filled again, as the heir or by a later `apply`.
  In seven runs, four with a restart of that site, every copy gave the next change the same `seq` once the old segments had gone. With the fix turned off, both ways of filling it gave another.

## Cursors over system tables, and short pages

Someone who had written neither tried to break each.

| fix | judgement |
| --- | --- |
| `82e4d39a`, definitions and `last_value` in a cursor | 448 queries, one for each column of 31 system tables and 13 that reach a column in other ways, each ran as a cursor across ten changes, beside PostgreSQL 15. [`USING` and `pg_settings` escaped it](bugs/cursor_misses_change_in_system_table.md), which is fixed. `last_value` was PostgreSQL's after each of 14 steps, with `setval`, RESTART, a rename, another schema and a rollback. |
| `1df2455f`, a rival on a short page | No break was found. 25 random scripts of 80 statements, with upserts and changed keys, gave the same answers with pages of 1 byte, 60 bytes and 256 KiB; 607 were refused as duplicates. The scripts validate no index. 60 new seeds of `--mixed --unique` do, and passed. By reading, every other scan in the SQL layer follows its pages, or wants only one row. |

## The commands beside a node that lies, the live page, and crowds of strangers

Someone who had not written `22321824` attacked it, and the ground that the attack on the peer and admin ports had left. **It found no way to gain a right, and no crash. It found two ways to fill
memory**, both with a node's key. [The live page kept an endless answer](bugs/endless_status_fills_pages_memory.md), which is fixed. [Pieces that are never committed](bugs/lying_node_stops_other_sites.md) stay open,
with the false claim. [One large message](bugs/one_peer_message_fills_memory.md) is now bounded.

- **Answers that go into SQL, a path or a command.** This was read, not run. `backup`, `restore` and `retire` quote what a site alone has said, and take names and statements from an admin site or from all sites at once.
  `load` pastes a column's name as it comes, but only into a query for the site that gave it. `apply` takes plans from admin sites alone. `deploy` asks no node, and `check`, `status` and the benchmark paste no answer.
  Files are named by a number or in hex, and no command starts a shell. `demo` pastes positions, from a cluster of its own.
  A backup made `--without` every admin site has its schema on the others' word. One site can spoil a sequence's state in a backup, as it can its own rows.
- **`backup` in honest use.** About 70 backups were made while a group and a site were added, a live port and a lost one were retired, a site was cut off, and a change was stuck. None found that the sites disagreed.
  Those that were refused had a retired site in their list or named one in `--without`, as before that commit.
- **`apply` in honest use.** With `admin_sites`, it ended as before that commit: with a site away, undoing a stuck change, after being killed at eight random moments, moving the list to another site, and beside an open block with DDL.
  It now needs the client port of the first admin site, and fails with "run this again" if a site is lost in its last second.
- **Forged changes of placement.** A site outside the list sent 168, in its own name, an admin site's and an unknown one's, for each stage, some with a false list in the old plan. None was taken. With the site listed, the same script's change was.
- **Floods.** Three addresses made 7,000 to 9,000 calls to each port in 12 s: silent, random, with half a handshake, or with unfinished logins and requests. From another address, no login and write or `status` took 0.2 s,
  and a restarted site was back within 0.3 s. The node stayed under 110 MiB, and logged 17 kB.
- **The live page** refused all of 550 requests that lacked the key or had a foreign `Host` or `Origin`, and a fault on a deployed cluster. It and `status` ran 769 times beside a node that mutated its status, and neither panicked.
  Its scripts put no answer through HTML. It does not bound its own connections, and listens on loopback unless told otherwise.

**Moving positions ahead and lying to `retire` break no promise of `a4fe59d`.** Its `guarantees.md` listed both "positions that tell the date" and "safety from a node that lies" as not promised, and P111 covers only posing as another node
and writing in the site's own name. A liar can likewise make a site switch early in a change that the operator has begun, since that step is taken from any site; this was only read.

## The bounds on peers' messages, and the SQL port once more

Someone who had written none of it tried to break `3cc2f5fe` and `43c06952`, and attacked what had changed at the SQL port since `e5d60b41`.
**It found one honest message that was refused for good, and one hole: [any role that may read could fill a node's memory](bugs/few_rows_fill_memory.md).** Both are fixed. No node crashed, though the hole would have
killed one on a smaller machine. No right was gained. The two fixes have had no second attacker.

- **Each kind of message between sites** was read for its largest honest size. Rows, long values and feeds go in pieces, read sets stay at their site, and a comparison sends only keys and digests.
  [The ranges of a large update](bugs/wide_fence_stops_stream.md) had no bound. The ends of a reseed and of a fill still grow with the number of tables, and would be refused at some hundreds of thousands.
- **On three sites,** with eager, lazy and group holders, each owner wrote 300,000 tiny rows, two rows of 31 MB, and an array of 1,200,000 elements. That was repeated while a holder was down, which was then reseeded.
  There were also a write that read 200,000 rows of another site, an answer of 30 MB under a request id, a change of the schema of 16 MB, and a live retirement. All sites had the same counts and lengths.
  At a load average of 150, both runs of `check` said that they could not compare everything. With the long rows and few others it finished twice, while a build from before the bound
  gave up once in two. So that is not the bound, but we did not trace it. Another cluster dropped 2,000 tables and 40,000 indexes at once.
  No backup or restore was run. Those use the client port, which has neither bound.
- **The admin port's answers** do not grow with rows, by reading. The status of three sites had 17 kB.
- **`FOR UPDATE` cursors,** as a role with no rights, one with SELECT, one with UPDATE, a reader and a writer: long keys, joins, 3,000 cursors at once, savepoints, tables without a grant, and subqueries 2,000 deep.
  Only the join did harm. It led to the same hole through deferred checks and the undo log, which is older.
- **Packed arrays.** 6,486 rows of hostile elements, for 24 types, were each refused cleanly or could be read back. A writer's 324 were all refused.
- **Dropped calls** under a request id count towards their block's limit, and got `54000`. 20,000 reads of a feed in one transaction did no harm.
- **Request ids in locks, and kept answers,** were only read. Both go by the role as well as the id.

## The seats once more, and on real processes

Someone who had written none of it tried to break `63c7dc59` and the fixes of the seats before it.

- **`63c7dc59` held.** But a claim to a seat was not saved, which gave [three ways to lose an acknowledged write](bugs/claim_to_seat_is_forgotten.md). Each needs two machines for one node.
  They are fixed, [one beside a disk that takes no write](bugs/replaced_keeper_vouches_for_full_disk.md) only later. [An empty node could also stay out for good](bugs/empty_node_is_never_admitted.md), which is fixed.
- **The consensus crate, at random,** by a program that was not kept. It ran changing subsets of a group of 3, 4 or 5 for a few steps each, with restarts, graceful stops, hung disks and cuts.
  With several machines for a member, 9 of 30,000 runs failed before the fixes, and none of 12,000 after. With only restarts, or only old and empty disks, all of 2,000 runs each healed, before and after.
- **Real processes under load,** in sites of 3, 4 and 5, for about 45 minutes in all, before and during the fixes: old and empty disks, two machines for a node, loss of power, pauses and hung disks.
  Of about 175,000 acknowledged writes none was lost, and no refused one took effect. No read with `max_lag = 0` was stale, none at a restarted node was older than its start, and every site healed.
  Those runs did not hit the bugs above, whose windows are short.
- **The store's log, folder, snapshots and write-back,** and the server's disk threads, were read. Nothing was found.

## The saved claim, and the keeper beside a full disk

Someone who had not written `42e0d082` tried to break it, and fixed [the case that it left open](bugs/replaced_keeper_vouches_for_full_disk.md).

- **By reading:** a claim heard by a stopping process, a disk that turns full or hung between two reports, a restart of each witness before and after the admission, and an id taken from a replaced leader. Nothing new was found.
- **At random,** in the consensus crate, with full and hung disks, graceful stops and several machines for a member. 6,000 runs of `42e0d082` found nothing, not even the known bug, so such runs are weak evidence.
  Steered towards a replaced keeper, 200 of 1,200 runs failed. With the fix none did, and all healed.
- **Real processes:** a site of three was upgraded node by node. It was stopped at once, stopped in turn and killed, and each time started with one disk full, for each of the three. Then two nodes were restarted in turn beside a dead one.
  It took a write within 1.2 s every time, and had every row.

## Repeats that overlap, dropped calls, and short answers

Someone who had written neither read `b37f2fee` and `76647b26`, and attacked them and the rest of the request ids on real processes. **No request took effect twice, none was given another's answer, and no data was lost.**
Three errors were wrong, and are fixed. The two that are a `55T06` are wrong answers, since a client may act on that by booking again.

| what a client was told | since |
| --- | --- |
| [`55T06` for the true repeat of a request with a catalog query](bugs/catalog_query_makes_repeat_another_request.md) | before both |
| [`55T06` for that of a block with a dropped call, after a migration](bugs/dropped_call_is_disowned_after_migration.md) | before both; `b37f2fee` had left it |
| [`54000` for a block whose short answers took it over its role's quota](bugs/short_answers_count_against_quota.md) | `76647b26` |

- **Random requests.** About 900 had up to six statements: writes, random and long answers, draws, locks, FOR UPDATE, constants and catalog queries, under two roles, with the SET, BEGIN and Flushes at random places.
  Each was repeated three times, at any node and in other shapes, and was changed by a statement and sent again. Every repeat that was answered had the first's rows, and every id had its rows once.
  No changed request was told that it had committed, except a block that had so far sent only what the first began with.
- **Older ids.** Some of those first ran on the build from before both changes. They were repeated after an upgrade of its folder, after a restore of its backup and of a later one, and at the heir of a retired port. Only the first find above showed.
- **Locks.** With its site's majority paused, a repeat that was cancelled got `40003` in 3 s, and another id `57014`. With the first attempt's node killed, a try got `40003`, and a wait committed once the lock had run out.
  A session's own locks, and a try with no id, were as before. The checks `overlaps`, `locks` and `pipelines` found nothing broken.
  By reading: a lock that was taken before its request's SET has no id, so a repeat can get a plain `55P03` for it, as for a third session's.
- **`76647b26` stays.** An answer is given only to a request whose calls match, kept answers end before any call that could shift them, and a record grows by at most 4 KiB and expires as before.
- **Changed scripts.** `committed_request_hears_plain_error.py`, `like_request_is_told_it_committed.py` and `repeat_gets_no_answer.py` are as strict: each demands the same codes of an id that has no answers.
  The short form of the second is in `repeat_lacks_short_answer.py`. That of the first was there only with an answer that never changes, and one that does has been added.
  The new case of `cursor_shows_old_definition.py` only adds demands, and cannot pass on an empty result.
- **Cuts.** A 20 s run of the replay test deals about three faults, and need not have had a cut. The run in one lane now begins with one of 6 s, which chance could already have dealt it.

## Packed arrays, a connection's feeds, and backups and the feed as a whole

Someone who had written none of it ran attacks on real processes. **No new lost data or wrong answer was found.** One fix had brought [a bug in the use of memory](bugs/feeds_in_answers_take_uncounted_memory.md), which is fixed.

- **`d3bf1777`: no break was found.** 12,500 random packed arrays for 25 types, and one of 70 MiB, stopped no node. What was taken reads back as its own text, except for `"char"`, where that cast is refused.
  An administrator who packs a value of another type may get a valid one that means something else, as with any binary input. A writer was refused at each of three nodes.
  A row that had to be packed, with edge values of all 25 types, came back with the same bytes.
- **`c164dc5f`: the refusal came exactly once** in 31 forms at each of three nodes: blocks, savepoints, writes, request ids, cursors, COPY, functions, a view, sequences, locks and DDL.
  A repeat got its first answer. TRUNCATE, a rewrite, a DROP that was rolled back and a move to another schema and back caused no such refusal. A table that was replaced under an open block gave `40001` or its old answers, and then `55T04`.
  A consumer that sends its old `seq` again, or gets a repeat's answer on a new connection, can still have [the open gap](bugs/replaced_table_leaves_gap_in_feed.md).
- **`12b85056`: no break was found**, with 2,100 ids under three owners, a quoted table, and ids with quotes, backslashes and line ends. `--check` compares ids as text, so it misses `1.0` beside `1.00`, and `0` beside `-0`.
  Only `accepts_ids` lets such a pair in, and the restore itself names it.
- **Values.** 515,062 rows with edge values of 25 types, as columns, arrays and keys across the ends of pages, had the same binary form after a restore, and the feed showed what the tables had.
  So did 112 rows whose values were computed, sent in binary, or changed in type, apart from feeds that a rewrite had ended.
- **The feed beside DDL.** Replicas that were built from it equalled their tables in 549 checks, between random writes, savepoints, TRUNCATE, rewrites and changes of the key.
- **All together.** Three sites and a group moved rows and sums between owners, beside DDL and 13 kills. All 80 backups balanced and had no id twice, and 6,957 reads of five consumers matched the rows.
  The last backup was restored, and gave no id again. Cuts, handovers and retirements were not part of this.

| the script that changed | judgement |
| --- | --- |
| `older_row_of_arrays_and_bytea_is_left_out.py` | Stricter. The old assertion comes first, and only the added one can end in NOT STAGED. |
| `restore_hides_moved_row_that_is_there_twice.py` | Stricter. It only gains an assertion. |
| `replaced_table_leaves_gap_in_feed.py` | It now connects again, which is the bug that remains. Three of its four cases on one connection had moved to `connection_misses_replaced_table.py`, but not the dropped schema. That is there now, so the two together are as strict. |

## `apply` and `retire` beside constraints, and DDL at a handover

Someone who had written none of it read both commands and the placements between, and attacked them on real processes.

- **`88db108d` held.** With the port lost at `switch`, the heir gave `55T01`, and the same statement succeeded once the port was back, or the handover had been undone at an earlier step. Repeats of three
  committed changes were still recognised at `switch`. The refusal only replaces another, so it admits nothing. The simulator's check lost one excuse for `42501` and gained none: `55T01` was allowed there before. So it is only stricter.
- **`00995a2d` held.** With a site slowed by 1.7 s, blocks that had read its stale copy added a CHECK, NOT NULL and unique indexes. None got the false `55000`. A duplicate gave `23505`, a changed answer `40001`,
  and a write that would have broken a proved CHECK `55000`. Their COMMITs got `55T02` while the copy was that far behind, and left nothing.
- **The proof on [a backup without two members](bugs/backup_has_part_of_lost_members_transaction.md) is sound** for the backup: A's bytes do not depend on B's row 1. It does not show that no protocol could prevent the case, and says so.
  The operator was told too little. Any number of transactions can be torn, and one lost member is enough [if it was reseeding](bugs/backup_has_part_of_a_reseed.md). That was staged, and has since been fixed.
- **A wrong answer, fixed:** [a lost port's rows disagreed with their indexes](bugs/lost_ports_rows_disagree_with_index.md). The first fix left an older block with the wrong row, which is fixed too. Nobody else has attacked it.
- **Under load.** Each of seven seeds added a site, changed a group and its copies, and retired two ports in a row. In three the second was lost, in two nodes were killed and wiped, and the commands were killed at random.
  Meanwhile clients added CHECK and UNIQUE beside writes that break them, raced a foreign key, truncated and rewrote a home table, drew ids and repeated requests.
  No constraint was seen broken, no child lacked its parent, no id came twice, no survivor's acknowledged row was missing, and every feed matched its table. The check at first wanted a feed to begin at 1 after a loss, where it is documented to rise by 2^34.

Not tried: full, slow or damaged disks during a change, and `retire --backup` beyond its own scripts.

## Changed rows under FOR UPDATE, and rare errors

Someone who had not written `2b422547` attacked it, above all for ordinary work that it refuses. About 400 cases ran beside PostgreSQL 15 and the build before it: functions, `DO` blocks and cursors
over tables, views, joins and subqueries, with writes to the current row and to others, and records that lack a row. **None lost data. One wrong answer had escaped it:** [a loop over a stored `WITH` query](bugs/locking_with_query_shows_changed_row.md), which is fixed. Three kinds of sound work had begun to fail, and are fixed:

- [A loop over a view that updates its current row](bugs/locking_loop_over_view_is_refused.md) got `0A000`.
- [A loop that deletes wide rows](bugs/locking_loop_keeps_old_rows.md) got `54000`, within the promised 100,000 rows.
- [A field that the record did have](bugs/field_of_other_shape_is_refused.md) got `0A000`.

What held: the loop that updates its current row in a function or a `DO`, also in one piece and on 100,000 rows; Django's `select_for_update().iterator()` with savepoints, and its held cursor;
asyncpg's cursor; a block beside a rival on other rows, which got no `40001`. JDBC's loop was not run. `SKIP LOCKED` is refused as before.

Left as clean refusals, where PostgreSQL goes on:

- A cursor whose `FOR UPDATE` is in a subquery or a `WITH`, after a write to that table. A `FOR` loop over the same query works.
- A change to a row ahead, where PostgreSQL happens to have locked all the rows at once, as under a sorted subquery.
- FETCH after a write, in a transaction that is sent in one piece. Its client cannot have used the rows. If the earlier build committed such a request, its repeat gets that `0A000` too, and has no second effect.

After `r := NULL`, naming `r.a` gets `42703`, where PostgreSQL says `55000`. That is older than this change, and is fixed below.

### A second look, at those fixes

Someone who had written neither `cff969c7` nor `2ce0fac4` ran about 350 cases beside PostgreSQL 15 and an earlier build. **None lost data, and none found a wrong answer that those commits brought. Two older wrong answers turned up,** and are fixed:
[a record below `r := NULL` was returned as NULLs](bugs/record_set_to_null_hides_its_row.md), and [a loop used its query's sequence too early](bugs/loop_draws_all_values_first.md).
[Some errors still differ](bugs/cursor_and_record_errors_differ.md), and gave no wrong row.

What agreed with PostgreSQL:

- JDBC's loop with a fetch size and `FOR UPDATE`, over a table, a view and a join; named cursors of psycopg 2 and 3; asyncpg's cursor.
- TRUNCATE after a cursor or portal that was read to its end, closed, left open, or rolled back to a savepoint.
- How far a loop in a `DO` fetches: alone, prepared, in a pipeline, in a string, in a block and under a savepoint, counted by the rows that were committed. Repeats under a request id had no second effect.
- 120 queries with `FOR UPDATE` over views and subqueries, with `*`, whole rows, aliases, natural, outer and lateral joins. No hidden key showed.

The freight functions ran only in the engine's own tests, which pass.

Newly refused, where PostgreSQL goes on, and left so:

- A loop that reads a stored `WITH ... FOR UPDATE` twice, as in a join with itself, and changes its current row (`0A000`).
- TRUNCATE of a table that an open cursor names only in an unused `WITH`, or of a new table that has taken the name of the cursor's (`55006`).

`loop_in_do_block_fetches_one_row.py` keeps its first assertion and adds one on committed rows, so it is stricter. PostgreSQL passes it, and the earlier build fails it.

**The two scripts that it changed are at least as strict as before.** `locking_cursor_shows_changed_row.py` still has the change behind and ahead of a cursor, and the portal in one piece.
Its change ahead is now `SET n = n`, which is harder to notice. It no longer looks at the portal's first row and the UPDATE's tag, which the bug did not concern. PostgreSQL fails only its replay, as it says.
`rare_errors_differ.py` keeps every case and its allowed answers, and adds some that may not be refused. PostgreSQL passes it.

## The far leaps of `draws`, the driver, and an excuse in `generations`

Someone who had written none of these changes read each. After the tightening, `draws`, `generations` and `large_writes` ran once and passed. Their other variants were not run again.

- **`draws.py`** (`f6174557`) is stricter than before, and both refusals that it allows are in [docs/sequences.md](../docs/sequences.md). But it took them from any statement of a client that sets the sequence.
  Now "no room" must answer a `setval`, and the other must follow one in the same transaction. How often they come is still not bounded.
- **`pq.py`** (`0ecbeb5d`) only gains prepared statements, and the answers that came before an error. Every error is raised as before. `073d37d2` and `8861d890` change no existing check.
- **`generations.py`** excused any `42501` that named site B, at any node and time, and in runs without a handover. The inferred cause is right by the code: from `fence` on, the port's own rows
  are a copy there (`Placement::between`), so a write gets "site B may not write", and after the switch "site B has been retired". The failed run's record was not read.
  The documents allow both: P43 and the table of errors give `42501` for rows that a site does not own, and operating.md says that the port takes no writes then, and now names the code.
  **The excuse was too loose.** It now holds only at B, for those two messages, and once a live handover has been begun. That is still earlier than `fence`, which the check does not watch for.
- **`turmoil.py`** (`22a49597`) waits for every node before it repeats a failed command. That is right for a handover, since `retire --yes` takes a port that is down for lost, and the judges allow no loss there.
  But it also gave `apply` and a lost port's retirement more time, for no such reason. Only a handover waits now.

## Fingerprints that accept more

Someone who had written neither attacked `48f7536f` and judged `bce3700d`. **No data was lost, no request took effect twice, and none was given another's answer. One wrong answer was found, and is fixed:**
[another request got `55T05`, and the true repeat `55T06`](bugs/rollback_is_misplaced_by_lookup.md), if a block had a ROLLBACK TO and only one attempt counted a pool's `SELECT 1`. It was older than that commit.
With a catalog query only the `55T06` showed. Nobody else has attacked this fix.

- **Random blocks** had savepoints, rollbacks, constants and catalog queries, with BEGIN and Flushes at random places, on three nodes. A third were sent three times at once. Each was repeated in other shapes, and sent with its rollbacks moved.
  Before the fix, 733 ids gave 71 false `55T06` and one false `55T05`. After it, 569 gave none. Every id had its rows once.
- **Effects inside a catalog query.** One that writes, calls a function, draws, sets a sequence or takes a lock counts as any statement, and another value got `55T06`. A block that differs only in a plain catalog query gets `55T05`, as documented.
- **Older ids,** of six shapes, from the builds before and with `48f7536f`, were recognised after an upgrade of the folder.
- **Memory.** A block that kept dropping calls of 6 MB was refused with `54000` at 128 MiB, as before. The node now holds those calls, and they are counted.
- **The quota.** A role that had used it up tried long answers in a block, a read and before a late BEGIN, and thousands of writes, reads, catalog queries and dropped calls.
  Each got `54000`, left its id unused, or left a record under 12 KiB. A block gains 4 KiB, and a role could always leave any number of records under 8 KiB.
- **A lock from before the SET** was staged. The repeat gets `55P03`, [which the interface allows](bugs/overlapping_repeat_hears_lock_timeout.md).
- **The new case of `repeat_lacks_short_answer.py`** only adds a demand, and the row that it writes. It waits for no time. The script passed 5 runs of 5 on a busy machine.
- **The replay run that begins with a cut** has the same checks and limits. The cut takes about 7 of its 20 s, so it deals about a third fewer random faults; the other two runs are unchanged.
  Nothing waits on the cut's timing, and each site's commits are still made up afterwards. It passed 8 runs of 8, with 2 to 4 random faults each, at a load of 140 to 240 on 32 cores.

## The simulator's changed checks, last tries, and cleared prepared rows

Someone who had written none of it read these against the promises' text.

- **`c1fe45ff` stands.** P50 bounds waits for other nodes, and a long write waits for its own leader. The old check allowed a write that computes any time at all, and the new one gives it a bound.
- **`db9d9e57` was too loose, and is tightened.** The queue for memory may indeed stand behind long runs. But a write that was both long and short of memory was allowed their time twice, and now has it once.
- **`9b5022b6` and `dca01ee1` hide no broken promise.** P103 binds the sites that have a revocation, and the guarantees promised it for later writes, of which a removed site makes none.
  The operator was always told to stop its nodes, so the new sentence takes nothing back. A removed node exits when it reaches an admin site, but that is in the server's handshake, which the simulator does not run.
  A site that has handed over refuses every statement before it runs (`allow_mending`), so only a login, or an administrator who is saving rows, sees its catalog. A read of any row there is checked as before.
  The excuse from the position begins with the site's own switch, a little before the others stop asking it for fences. The site cannot tell when that is.
- **`f2d07683` stands.** It adds to the model only writes that did reach a survivor, and only where no copy is left. Reads must still match the model exactly.
- **`13fa9f97`** can drop prepared rows that later commit, if their writer adopted Clear first. No way was found to read the copy without them. The writer adopts Fill only once they are decided,
  and is ready only when the holder has confirmed its stream that far. The steps that may pass prepared rows lead back or remove a site, and a copy that was still new is not kept for a lost writer.
  This is by reading. Its unit test fails without the fix.
- **`4395fd9b` and `dca01ee1`'s wait** were read, and nothing was found. A COMMIT that waits gives up its own lease, so no two wait for each other, and a writer whose patience has run out meets three more last tries at most.
- **Two failing seeds** were traced and fixed: [a last try with a new key](bugs/last_try_loses_by_new_private_row.md), and [a leader that had stepped down](bugs/follower_waits_for_leader_that_stepped_down.md). Neither fix has had a second reader.

## The keeper's fix, and listing each feed once

Someone who had written neither tried to break them. **Each had a way to lost data or a wrong answer,** both remote, and both are fixed. These three fixes have had no attack but their author's.

| what was found | since |
| --- | --- |
| [A keeper that had stopped still vouched](bugs/stopped_keeper_still_vouches.md), which lost a write | before the keeper's fix, which had left it |
| [A site waited for one full disk after only graceful stops](bugs/later_stop_makes_site_wait_for_full_disk.md) | the keeper's fix |
| [A replayed statement hid a feed from its session](bugs/replay_hides_feed_from_session.md), which could leave a silent gap | `049d4cb3` |

- **Ordinary events, on real processes under load.** Sites of three were upgraded node by node from an earlier build. They then had rolling and hasty restarts, whole stops and starts in any order, kills, restarts beside a dead node, and one full disk.
  In over 140 rounds before these fixes and 107 after, no acknowledged write was missing. Only the second find above kept a site down.
- **Rough events.** Three minutes of old and empty disks, two machines for a node, loss of power, pauses and hung disks broke nothing in 9,908 writes and 8,464 reads.
- **The consensus crate, at random,** in groups of three with many graceful stops and full disks: 9,000 runs before the fixes and 7,500 after all agreed and healed. They did not find the first bug, which came from reading.
- **A full disk that stands for election** cannot get round the wait: without its own vote saved it needs both others, and the keeper's successor has not joined. That is by reading.
- **Feeds.** A feed was remembered after a later error, an error in the same statement, a rollback to a savepoint, a cursor, and a run that lacked sequence values.
  A block that read a feed from its start, and whose table was replaced before a lone COMMIT, gets one needless `55T04` afterwards, as it did before.

| the script that changed | judgement |
| --- | --- |
| `connection_misses_replaced_table.py`, the case "new schema" | Stricter. It only adds demands: five changes before the schema is dropped, and `55T04` after. |
| `replaced_keeper_vouches_for_full_disk.py` | As strict. Its last assertion is the same. It gives the disk room only once `status` asks for that, and a site that does not go on is now a failure, where it was NOT STAGED. |

## Rollbacks by their places, the limit on the undo log, and widened ranges

Someone who had written none of them attacked `91b7d69d`, `e2569781` and `fc2b5842`. **No lost data and no wrong answer was found. One needless refusal was, and is fixed:**
[a deferred check counted again for each child](bugs/repeated_deferred_check_counts_again.md). Nobody else has attacked that fix.

- **Random requests** under 500 ids had writes, constants, catalog queries and a rollback, with or without BEGIN, and with Flushes at random places. Each was sent again six times in other shapes, some with a statement or the rollback changed.
  No true repeat got `55T06`, and no other request got an answer. One got `55T05` only if it differed in nothing but constants and catalog queries, or had waited midway.
- **Races.** Three attempts ran at once under each of 1,888 ids, one with a rollback of its own, while the leader was killed seven times. Each id had the rows of exactly the attempts that were told so, once.
- **Dropped calls.** 150 blocks had a call that timed out, among constants and catalog queries. All 300 repeats got `55T05`, and all 300 other requests `55T06`.
- **A restore** kept the verdicts and answers of 100 such ids. The position is then that of the restore, as documented.
- **Ids of the build from before `b37f2fee`** were tried 600 times after an upgrade of the folder. 19 true repeats got `55T06`: the first had a catalog query in its block, or a constant there behind one, and the repeat had it before any BEGIN.
  That is the [known cost](bugs/catalog_query_makes_repeat_another_request.md) for the day after an upgrade. None took effect twice.
- **Size.** A block of 100,000 calls and 31 MiB, with a constant, a catalog query and a rollback, committed, and its repeat was recognised. The quota was only read: it charges the whole record, new fields included.
- **The limit on the undo log,** at a budget of 512 MiB and beside the older build. A `FOR UPDATE` cursor over 100,000 rows, large DDL under a savepoint, 100,000 rows with 12 deferred keys, and 3,000,000 draws or calls of a function all still work.
  There are no exception handlers to try. A third UPDATE of the same 100,000 rows and five indexes under a savepoint is now refused. That memory is real, so it is recorded as [a cost](bugs/few_rows_fill_memory.md).
  Both builds refuse over 2,000,000 rows and index entries, and one INSERT of 100,000 rows with 18 deferred keys that lack their parent.
- **Widened ranges** were only read. Fences, leases and the rows that a change of the schema holds all take a range as "may be written", and no code was found that takes a whole fragment for anything else. The rows themselves come from the pieces.
  The ranges stay rising and one to a fragment, and the lanes already widen so after two wrong guesses. So it costs only waiting.

## The mending of a lost port's indexes

Someone who had not written `5533c041` read it and attacked it on real processes. **No lost data or wrong answer was found.**

- **Rights.** `tidemark.mend_indexes` gave `42501` to a role in no group, and `55T02` to a writer, also with `use_unaccepted_rows` set. A reader gets `42501` where there is something to mend.
  Where there is nothing it gets a row's key, and it may read those rows anyway. NULL, and keys that are cut short or out of range, did no harm.
- **Cut short.** `retire` was killed as soon as torn rows could be read, and an index gave what a scan gave. Four more kills of `--accept`, over 60,000 rows that needed no mending, left a retirement that could be finished.
- **A second loss** after that first kill, once of the heir and once of the other holder. Both times `--accept` named the value that was in two rows and accepted nothing. Once one row was deleted it ended, the index agreed with a scan, and a duplicate got `23505`.
- **Other indexes.** Partial and expression indexes are refused with `0A000`. A dropped unique index with duplicates since, and a dropped index with an entry that is too long, held nothing up.
- **Large tables.** 1,100 rows of 1 MB and 1,030 of 4 MB took about 70 s for each run of `retire`, on a busy machine. A step reads the rows of up to 1,024 entries whatever their size, so still wider rows might
  pass its 30 s. That was not reproduced. Counting those bytes made a run take 107 s, and was not kept.

Not tried: restoring a backup that was taken while a unique value was in two rows, and foreign keys that keep the operator from deleting one of them.

[The backup with part of a reseed](bugs/backup_has_part_of_a_reseed.md) was fixed meanwhile. That fix is reviewed below.

## The refill of a reseeded heir, and the tightened checks

Someone who had not written `8dd401b0` read it, and ran about 2,500 random handovers in the simulator, of which about 1,200 had a reseed. Their streams kept 300 to 3,000 bytes.
The heir was cut off or slowed, either site's leader was killed at each stage, and some writes were large. In 128 the handover was undone and begun again, in 49 the port was retired as lost,
and in some the feeds were trimmed or the heir had been reseeded before. Except after a loss, the heir's feeds were then read for their numbers and length, and the history was judged.

- **None hung, and no feed had a duplicate, a wrong number or a gap.** Three outlasted the first limit of about 170 s at `fill`, and ended when given longer. The one that was traced was sending again a feed that had grown for a minute and more.
- **One bug was found by reading, and is fixed:** [heir_mistakes_idle_site_for_port](bugs/heir_mistakes_idle_site_for_port.md). It is older than the refill, and could lose a lost port's rows. Nobody else has attacked that fix.
- **Not reproduced:** a reseed that ends after the heir has said at `fence` that it has the feeds would drop them again, with `55T04`. The port takes no writes by then, so its stream would have to pass its limit
  with next to nothing. A new leader does not cause one, since it first hears where the holder stands. Over a thousand of the runs killed the port's leader at that point.
- **Not run:** the loss of the heir for good, groups, and two releases together.

`reseeded_heir_lacks_feed.py` passed four times out of four, run as CI runs it.

**`21723bc4` only makes the checks stricter,** by reading. Each excuse of `draws` and `generations` now implies the old one. `turmoil` waits as long as before to repeat a handover, and no longer waits to repeat anything else.

## Late changes to checks, read by someone else

Each of these was read, and not run again, by someone who had not written it.

- **[Writes from before a fill](bugs/simulator_forgets_deletion_before_fill.md)** only adds to the writes that must survive a loss. The seed's trace shows that the store had kept the deletion.
- **A lost site's deletions in rows of which no copy is left** changes which of two states the model expects. Reads must still match it exactly.
- **[A login at a removed site](bugs/simulator_counts_removed_site_among_all.md)** is looser for that one kind of read, which `guarantees.md` allows. Every other read is bound as before.
- **An index that was dropped three times** is looser: it allows one message of `55000`, and only if the disks show such drops during the attempt. It does not ask whether the index was that request's own.
- **The pinned state record** differs only by the new fields of `NewCopies`, which are optional or have a default.
- **`cursor_and_record_errors_differ.py`** gained two cases, and lost none.

[The fix to the log's recovery](bugs/earlier_build_spoils_log.md) was read too. It sets two fields of a state that is replaced a few lines later, so only the comparison changes.

## A last try's private tables, and a leader that has stepped down

Someone who had written none of `f11da02a` read it, and found nothing unsafe. This is by reading alone.

- **The wider fence** only replaces some keys of a fragment by its whole span, and only for a last try's request to queue that wrote nothing. The COMMIT's own writes are judged as before. It can cost other writers time, but no answer.
- **`reachable_leader`** is used for advice, for `reaches_quorum` and for the node's `Reach`. It has no part in a vote or a commit. The new case is treated like a leader that is cut off, and ends when the follower learns of the later term.
- **The allowance for a long write that is short of memory** is stricter than it was: a standstill of the queue may last for the site's long runs once, and not twice.

## Records, loops over sequences, replayed feeds and repeated checks

Someone who had written none of them attacked `b9160926`, `fa30bdf5` and `4f4cb354`. **No lost data was found, and no wrong answer that they brought. One older wrong answer was:**
[a `WITH` query uses its sequence too early](bugs/with_query_draws_all_values_first.md). That is now refused, but [some cases are open](bugs/currval_runs_ahead_of_with_query.md).

- **Records.** 396 functions ran beside PostgreSQL 15. Where both gave rows, the rows agreed. [One more error differs](bugs/cursor_and_record_errors_differ.md).
  A loop that tests `previous IS NULL` above `previous := r` gets `0A000`. That is ordinary code, but it failed or answered wrongly before. A use above a record's only assignment can still get `55000` or `0A000`.
- **Loops.** Of 98 with a sequence in their query, 95 agreed. Two are the bug above, and one with `FOR UPDATE` changed a row ahead and got the documented `0A000`.
- **Deferred checks.** 600 random blocks with children, parents, savepoints and SET CONSTRAINTS all agreed with PostgreSQL. 360 of them met `23503`.
- **Feeds** were only read, and their script run. A replayed statement now always lists its feeds and marks none as listed, so it cannot hide one from a later statement.
  The two new cases of `connection_misses_replaced_table.py` only add demands, and wait for no time. It passes.
- **The refusal of 100,000 rows with 18 keys,** noted above, breaks P8, and needs neither deferral nor a missing parent. It is [an open bug](bugs/many_foreign_keys_refuse_promised_rows.md).
- **[ALTER TABLE, DROP TABLE and CREATE INDEX under an open cursor](bugs/schema_changes_under_open_cursor.md)** are now refused. 100 cases with asyncpg's portals and cursors agreed with PostgreSQL. Nobody else has attacked that fix.

## Stopped keepers, and the leader that has stepped down

Someone who had written neither attacked `325bc27e` and the consensus part of `f11da02a`, and read the seats, keepers and census.
**One more way to a lost write was found, and is fixed:** [a census counted a process that had stopped](bugs/census_counts_stopped_process.md). It needs two replaced machines and a full disk in one site of three.
Nobody else has attacked that fix. If the old machines start new processes instead, the write is still lost, as X1 says. No loss was found with only one replaced machine.

- **Only graceful stops, and one disk that fills at a random moment.** Groups of three were stopped and started in random orders, calmly and hastily. All took a write afterwards: 3,000 runs before the fix, and 1,500 after.
- **The consensus crate, at random,** with crashes, hung and full disks, old disks and second machines: 2,100 runs before the fix and 6,600 after all agreed and healed, with one leader to a term. The bug came from reading.
- **`reachable_leader`** was only read. It decides whether a request waits or is refused, and what an operator is told. No vote, commit or read rests on it.
- **Not tried:** new faults on real processes. Stale reads were judged only by the logs of leaders, since these runs have no clients.

### Schema changes under an open cursor

Someone who had not written `be812e06` ran 23 cases beside PostgreSQL 15, and **found no ordinary use that is newly refused.** Both agree after asyncpg's `fetch`, `fetchrow` and `fetchval`, and under its cursors, whether read in part or to their end.
They also agree on a cursor `WITH HOLD` of the same transaction, on renaming a column or a constraint, on a new view or foreign key that names the cursor's table, and on dropping another table with CASCADE. JDBC was not run.

One needless `55006` turned up: the cursor's query has `WHERE false`, so PostgreSQL never opens the table. `CREATE INDEX IF NOT EXISTS` of an existing index, and `OWNER TO`, are still accepted where PostgreSQL refuses them.

## The backup beneath a reseed, and the heir beside an idle site

Someone who had written neither read `43a38b24` and `30140104`, and attacked them on real processes. **The first had caused a backup to lack a survivor's acknowledged row.**
That is [backup_lacks_survivors_row_beneath_reseed](bugs/backup_lacks_survivors_row_beneath_reseed.md), which needs a group of three and is fixed. Nobody else has attacked that fix.

- **Collection, in a group of two.** The lost member's clock was stalled, so that inserts came ahead of its mark. Its reseed then updated or deleted them, and the survivor wrote its cache back and was restarted.
  The backup had the same rows as one from before the reseed. With the keeping of versions switched off, 69 of 416 rows vanished, so the collection was staged.
- **Restores** of such backups had the same count by the unique index as by a scan. The lost site's request ids are not in them, like its other rows, so a repeat ran anew.
- **Only read:** no statement passes over a version unless an administrator names absent sites, and the versions kept are bounded for each row and member.
- **The assertion added to `backup_has_part_of_a_reseed.py` is as strict.** The sum is still checked, and the script failed 3 times in 3 on a build from before the fix. It does not stage a collection.
- **`30140104` held.** A port handed over beside an idle site: alive, lost at `fill` once its rows had come, and lost at `fence`. Each retirement ended, and the heir had every row of both ports once, and whole feeds.

Not tried: a lost member with two lanes, and a change of the order during the reseed.

## The census and a process that has stopped

Someone who had not written `6452eac9` attacked it, and read the seats, keepers and census again. **No lost write within the promises was found, and no wrong answer.** Its test fails without it.

- **`Members::has_stopped`** holds only once a process has stopped or been replaced. One that is starting, or has withdrawn, wants admission. Earlier builds fill in both fields in the same way.
- **Ordinary events,** with the consensus crate driven by hand, in groups of 2 to 5: 2,000 runs for each size and kind. The kinds were rolling restarts, and stops and starts in any order. From 3 up,
  they were also a node that leaves for good after a rolling restart, and `--lost-member` for one that leaves in the midst of restarts. Every group went on, with all that it had committed.
- **The cost is as the entry says.** In another kind, a node stopped within 0.6 s of the last start of a burst of restarts, and stayed away. Groups of 3 to 5 then waited for it in 66% of 6,000 runs, against 29% without the fix.
  Each said why, and went on when it returned. If the node stopped just after the first commit, 40 of 3,000 waited, with the fix or without. If all were voting, none did.
- **What no fix can reach is X1.** The entry's story was run with each of the two machines returning as old or new, restarted or not: 64 cases. The write was lost in 5.
  In each, both disks that held it had been swapped for older ones, and the third had never had it. Two of the 5 need no full disk.
- **Real processes.** Sites of 2 to 5 came through rolling restarts and four rounds of stopping every node, under load, and from 3 up through a node that never returned. Three storms of 70 s had power cuts, pauses,
  and hung, old and empty disks, and one had second machines. They kept all 18,346 acknowledged writes, and no read was stale.
- **Another fault was found, which that fix did not bring.** A node of three that goes back to a build from before `f2210c8c`, and then forward again, sets its sound log aside with "does not follow on".
  That build has the same format number, but leaves `keeper` and `stopped` out of its frames. One node at a time, the site heals and loses nothing. If all three do it at once, it waits for an operator.
  An upgrade alone is not affected, nor were sites of 1 and 5. `a4fe59d` has another format number. It is [fixed](bugs/earlier_build_spoils_log.md). Somebody else has read that fix.
