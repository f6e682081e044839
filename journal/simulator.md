# The simulator

**The problem.** The promises must hold under faults that a real cluster meets once in months, and a failure there cannot
be had again. `crates/simulator` runs the real core and raft-rs on made-up clocks, disks and links, in one thread, from a
seed. A seed covers about 10 simulated seconds and 50,000 events, and takes about 0.16 s of one core.

```sh
cargo test -p tidemark-simulator                  # 1,000 seeds, the scripts, the planted mistakes
cargo run -p tidemark-simulator --example simulate -- --seeds 100000
cargo run -p tidemark-simulator --example simulate -- --seed 17 --trace debug
```

## Decisions

- **The data is the ground truth.** Each writing transaction also stores all that it saw in a private receipt row. So a
  request whose outcome was lost is replayed like any other if it committed, and the checkers never guess.
- **Checkers read transcripts, not programs.** A new row's `_version` is only bounded from below, so running the program
  again on a model could not predict its answer.
- **Each seed draws its own mix,** with the core's bounds shrunk. Five bounds were constants in the core (the log's tail in
  memory, the backlog, the size of an entry, the steps of scans and reseeds), and no short run got past them. They are now
  in `Tuning`. The test of 1,000 seeds fails if any of 49 rare paths is never taken.
- **A bug is kept as a script, not as a seed.** Any change to the core or the mix makes a seed another run. Each script in
  `tests/promises/bugs.rs` was seen to fail with its fix taken out. Two first drafts did not, and were rewritten.

## Bugs found

| what went wrong | found by | cause and fix |
| --- | --- | --- |
| A lost update | replay | A long run that ended while another had the site to itself committed under it. It now waits. |
| Lag understated, with perfect clocks | freshness | A restarted site swapped its wall clock for the first reading from afar, which is as old as its journey. A wall clock within 10 s now stands. |
| A node panicked in raft-rs | the panic | After a snapshot Raft's applied index stayed below the log's start, and a campaign looked for those entries. |
| A request hung | progress | The leader's one word that it had returned the request was lost, and it ignored the repeats. It now answers them. |
| Reads stopped during an outage | availability | One reseed's gap was forgotten although another's led back into it. Gaps are now reviewed from the last to end. |
| The same, for an eager copy | reading the code for the last | Its gap began at the writer's mark, where nothing is pinned. It now begins at the first open fence. |
| A write waited out its timeout, with no fault | deadlock check | Its grant was in the part of the peer's stream that a reseed skipped. It is now refused when the reseed ends. |
| The same, for a long run | deadlock check | The lift that it waited for had come while it ran. It now looks again. |
| A request overran its limit by seconds | punctuality | Its link flapped in step with the repeats, and lost every one. An overdue request is now repeated at each heartbeat. |
| A write never got its turn | deadlock check | It needed two fragments that had gone quiet. Each one's standing fence was lifted while it waited for the other's, and asked for again. It now takes fences of its own. Its script is in `tides.rs`. |

Only the first is a wrong row. The fifth to the eighth were there through 10,000 green seeds, because waits end in timeouts and a
timeout is a legal answer. They showed once two checks were added: a read that demands nothing must never wait, and after
the heal a burst of transactions with 15 s of patience must all end sooner.

The simulator has been wrong itself. It took a node's spending its vote on itself, so as not to vote twice, for an
election, and it judged a late vote by a disk that the candidate had been given since it stood. And it drew windows shorter than a healthy report copy's lag, and then complained that the pin stayed. That is the
design: a copy that trails by more than the window (5 s) is read at its pin until it is back inside.

## An independent check

Four fault tests were changed after they had failed, so each change had an independent check.

| change | verdict |
| --- | --- |
| The vote check ignores votes for oneself, and judges a candidate by the log that it stood with | The second half is right. The first was **too lax**: a candidate's own vote counts toward its majority, so a node with an empty disk could be elected by a sound one that was behind, unseen. Its own vote is now judged once another joins it. A voter is also no longer excused by the length of its own log. |
| Windows are drawn longer than a healthy copy's lag | **As strict as it can be.** Under a shorter one a healthy copy is read at its pin for ever, by design, so the checks of recovery would have to go. Slow and cut-off sites still take copies out of the window, and `ReadAtPin` must be reached. |
| The burst after the heal accepts an unknown outcome, which copying a store causes | **Too lax**: it accepted any. It now accepts only one that the node gives at the poll after it installed a copy. |
| `tidemark verify` excuses silence while the recorder did not run | Right in principle, but **too lax** twice. Time in which the node was down as well was excused double. And the watch shared a task with the nemesis, whose blocking on a file would have passed for a blackout. Both are mended. |

The same check read the code for tides, open fences, shedding and warming, and gave a fifth of the seeds to hot rows. It found
no wrong row and no lost write. Each script below failed before its fix:

| what went wrong | found by | cause and fix |
| --- | --- | --- |
| A COMMIT that began 500 ms after a cut was not refused | reading | It had taken over its `FOR UPDATE`'s fence, and only standing fences asked for fresh proof of the peer. Now every write does. |
| A long transaction on a hot row timed out | reading | It had the site to itself between tides, where it could not commit, and so might not at the tide. It now waits for its fences first. |
| After a backlog of warming, new requests timed out | reading | Those that had ended stayed in the queue, which had no bound. They now leave it. |
| `55T01` for a peer that was answering | known | A peer is now blamed only if it has answered no ping sent since just before the write came. Otherwise it is `57014`. |
| A `FOR UPDATE` waited 2 s too long | punctuality, on a hot seed | A new leader started its time in the queue afresh. |

Timetable news was also believed however far ahead it spoke of, and one wrong ping would have kept every clock brisk for good.
Such news is now ignored; no sound node is known to send it.

Two weaknesses were seen in the code, and later shown by scripts and mended. With leaving behind turned off, a writer whose clock had stalled
turned no tide, so its standing fences stopped their holders' writers; it now lifts them. Its own eager writes cannot be helped: its peers have read
past the only position at which it could commit. And shedding counted every waiting transaction ([overload](overload.md)).

`tidemark verify`'s default load does reach standing fences: `tidemark status` showed some in each of 30 samples, a second apart,
during a run with faults. That was with readers upstream, and no sample that was looked at showed an open fence; `--open-fences` is for those.

## Can it fail?

On `bf24fcf`, the last change to the code, 100,000 new seeds passed, from 1,000,000 on. They never make a transaction large enough to be warned of; only scripts do.

The mistakes of `core/src/mistake.rs` exist only under `cfg(debug_assertions)`. When the first seven were planted, five were
caught by the first seed, voting with an empty disk by the 12th, and reading past a mark on a bypass by the 29th.

Those are blunt, so 24 subtler ones were tried once, each taking one safeguard out of the core. 600 seeds caught 13. Nearly
all that concern a reseed's gap survived: it takes two long outages that overlap, prompt collection, and a reader of
several copies. A fifth of the seeds now arrange that, and another fifth storms of restarts among late messages. 700 seeds
then caught 5 of the other 11. These six survived:

- a node that joins spends its vote, and after a majority's restart takes the latest term (two mutants);
- a stray hello from a member's earlier run is ignored;
- the most advanced log is sought again when a member restarts;
- a node serves only once it has *applied* the entry that admitted it, and not just synced it;
- deletions are kept back to the lowest mark or fence (the pins seem to see to that anyway).

The first five now have scripts in `restarts.rs`, each seen to fail with its safeguard taken out. The one for the vote and the
term looks at the node's disk: it shows that the safeguard acts, and not the harm that it prevents. The sixth has none. A deletion
goes only below the oldest pin, and each stalled mark or fence has a pin at or below it, so no script was found to tell the two apart.

## How much has run

About 85,000 seeds while the simulator was being built, and then runs of 100,000 on one commit each. The first two were not clean:

| run | failures | cause |
| --- | --- | --- |
| 1 | 2 **wrong answers** | A group's version that came late was still in the leader's overlay when the store collected it with the newer deletion. The overlay brought the row back. |
| | 1 | A grant that came through relays let a write commit after a one-way cut. |
| | 1 | A long transaction that had given way to DDL kept taking the site for itself. |
| 2 | 3 | The gateway did not keep to a queue's own time limit. |
| | 1 | A waiting transaction did not count as interest, so an open fence never closed. |
| 3, on 6b19beb | none | |
| 4, on 50c1a39 | none | |
The first guess at the wrong answers was the validation of long runs, since both involved one. It was sound; they only kept a copy of the
overlay for longer. Each fix was checked on the commit that failed, with the seed that failed. The real store collects only after a flush,
so the window there is far narrower, but it was open.

## Sweeps after the late lane, pieces and disk faults

These features landed on one day, each with a few thousand green seeds. Larger sweeps on 96 cores then found about one failure in
3,000 seeds. One, in about 400,000 seeds, was a read out of the serial order. None was a lost write or a panic. Each script below was seen to fail without its fix.

| what went wrong | cause and fix | script in |
| --- | --- | --- |
| **A summary read missed a row.** | Two sites wrote a group's row. A reseed by one left out its version, which the other's update hid. The holder, cut off from the other, went by that one's summary mark, and had neither version. It now uses that mark only once the writer's late mark has passed the reseed's gap. | `lanes.rs` |
| **A damaged store was deleted too soon.** | It had come as a snapshot, whose rows are further on than the entry that it goes on from. The node now waits until it has all that a majority had when the damage was found. | `disks.rs` |
| **Lag was understated.** | In the poll that joined the lanes, the only clock still followed the early marks from upstream, which are ahead of the time. | `lanes.rs` |
| Early writes were refused for an hour. | A wrong wall clock took the early clock ahead, and was gone before the time had followed. The leader now moves the time forward. | `lanes.rs` |
| A deadlock, for 15 s | A transaction waited for memory and kept its fences, while those that had the memory waited behind them. It now lifts them. | `long_runs.rs` |
| A write waited 6 s for other sites. | One refusal of memory added 15 s to its deadline. Now only the time that it spends in that queue is added. | `long_runs.rs` |
| `57014` long before the client's own timeout | A long transaction was refused after two slow runs, or one slow run with the site; or it waited out a rest of 18 s that slow disks had earned another. It now runs optimistically again, for up to 30 s of computing. | `long_runs.rs` |
| A reseed never ended. | One step of the scan filled the window, the stream was trimmed meanwhile, and the reseed began again. It now reads the stream even then. | `reseeds.rs` |
| A leader spun, and a site asked to be recognized twice. | Its late clock had never moved, so a new leader took the site for new. | `lanes.rs` |
| An outcome came seconds late. | The follower heard its leader, but was far behind its log. At 1.5 s behind it now takes no writes. | `within_a_site.rs` |
| An answer waited 2.6 s for its margin of 2 ms. | The clock stood between the two. The margin now ends at the deadline. | `lanes.rs` |
| An answer was ahead of its node's view. | The fix above counted the view of a snapshot that had been loaded, but not yet published. | `lanes.rs` |
| Writes to a group's rows starved at one site. | A wrong wall clock had dated the other site's choice of lanes an hour ahead, so it was never adopted. It is now dated again. | `lanes.rs` |
| A site with two bad disks of five said that it had lost data. | Its census used an old report of a disk that had since caught up. That verdict now needs a later report from every member. | `restart_rule.rs` |
| A site never healed. | Its only sound store had last been saved before the site had an id, so no member would take its snapshot. | `disks.rs` |
| No election for 2 s | Repeated heartbeats kept coming from a leader that had stepped down. | `within_a_site.rs` |
| A log entry passed its bound. | Hundreds of refusals came at once, or of marks while the leader could not propose. | `within_a_site.rs` |
| A copy could never be compared. | Its writer's clock trailed, as planned, by more than a question may wait. | `comparing.rs` |

Three things went wrong in the mending.

- The first guess at the reseed was that lost chunks are resent too slowly. But that seed fails after the heal, when nothing is lost.
- The fix for the early clock moved the time as soon as that clock was past the longest lead. A change that landed a minute later let a
  free clock step ahead, and at the longest lead the two pushed each other forward without end. The time now moves only for a large excess.
- The first fix for the census asked only that every member be within reach. One that died 70 ms ago still is.

Two seeds reported an acknowledged write that no node had applied. Each run had ended early at another failure, in the instant between a large
update's answer and its installation. A failed run now goes on for 2 s before it is judged; in the seed that was run again, the write came 15 ms later.

Five checks were themselves wrong, and were changed:

| check | why | now |
| --- | --- | --- |
| Every write ends within its limit. | A write may queue for memory for 15 s more, by design. | Allowed only if a run of it was refused memory, and the queue never stood for longer than the usual limit. |
| A sound member that stayed up must heal its site. | It overlooked a longer set-aside log whose own store was too old. | Every mendable log counts. |
| Two bad disks of five lose nothing. | A member that has never voted counts as a third. That was allowed for only if the damaged log came last. | It is allowed for in either order. |
| A rebuilt member has the rows from before. | A block from before the heal could commit in between. | Readers and their COMMITs end before the copies are read. |
| A SQL run can make its schema. | Some seeds allow a write 700 ms on a plan that takes 850. | That request has a timeout of 10 s, like the other seeds' last writes. |

| commit | seeds | failures |
| --- | --- | --- |
| 85233b7 | 132,000 | 36 |
| e1bd260 | 96,000 | 34 |
| e69713f | 120,000 | 11 |
| 21a9946 | 54,000 | 2, one of them the summary read |
| be1d517 | 78,000 | 4 |
| 31edc17 | 20,400 | none |
| 31edc17, new seeds | 120,000 | 6 |

That left failures at about one seed in 20,000. None was a wrong answer. These are their causes, with those of later sweeps.
Each script fails without its fix.

| what went wrong | cause and fix | script in |
| --- | --- | --- |
| A log entry passed its bound. | Transactions that end together lift their fences and discard their pieces. Holding refusals back had been a special case for the same thing. Now a full entry ends before any lift, discard or refusal, and that special case is gone. | `within_a_site.rs` |
| A site could not commit for 4 s, with a majority up. | The follower that it needed was catching up over a link that reorders. Raft rejects a message that comes early, so each window of 128 gained one or two. The follower now keeps such messages until they fit. | `within_a_site.rs` |
| A large write ended seconds late. | Its wait for other updates to be staged and installed counted as work, without limit. It is now allowed what the bytes ahead of it should take. | `large_updates.rs` |
| A write never ran again. | It had read a change feed during a reseed. The scheduler took that for an obstacle that waiting would end, but only another run can. | `reseeds.rs` |
| A reseed's last chunk passed the bound of an entry. | It carried all of the writer's open fences. They are now spread over the last chunks. | `lanes/many_fences.rs` |
| A read that demanded nothing had to wait. | A reseed replaced the start of a fence, which the holder had granted, with the earlier one that the writer had asked for. No snapshot had been kept there. | `core/src/site/notices.rs` |
| Four disks of five stayed full of log. | Their leader kept offering to hand over to the fifth, whose log hung, and so proposed nothing, not even the entries that let logs be trimmed. A leader that is out of room now offers only to a member that has kept up. | `disks.rs` |
| An answer left 0.1 ms ahead of its view. | A rebuilt store still counted as blocked while its first batches were being written. | none; seed 19502614 at `7466b8e` |
| A read waited for ever for another site's position. | The two sites shared no rows, and so exchanged no time. The plan now joins every site to the first. | `clocks.rs` |
| An early write's outcome was unknown, 14 s before its timeout. | Its node was briefly out of touch when a shorter limit, meant for other waits, ran out. | `lanes.rs` |

The first guess at the second was that the late clock had been held back by one fault after another, and a rule to force it on was nearly
written. The trace showed that the site's marks had stopped at the very moment when a follower was killed. And two seeds seemed to show a gap
in a log. The simulator had made that itself, by running on after a failure had cut a node's outputs short; it now reports the first failure.

One check was made stricter. Any slow or paused node used to excuse every late outcome at its site. Now it does so only if it led, was
the client's own node, or was needed for a majority. Another was wrong: the last comparison of a run took any change to a row
for damage, though a request with an unknown outcome could still be on its way. It now begins only when no such message is left.

## What sweeps found after the schema and the placement could change

Each of those features had passed about a thousand seeds. Together they failed one seed in 500, some with wrong answers, so a thousand seeds are too few for a new protocol.
[Deciding the schema](deciding-the-schema.md) and [changing the placement](changing-placement.md) have their own findings. The rest, each at the commit where its seed fails:

| what a seed showed | the cause | seed |
| --- | --- | --- |
| **A read found no row where there was one.** | A node that gets a snapshot serves while it replays the log from the state that was last saved. That state was from before a step of a change, whose removal of a copy was already in the rows. A step now saves the state. | about 1 in 12,000, all with a change of placement |
| A fence was never lifted. | A block had handed it on to the next in its queue, and a step of a change dropped it. | 21400343 with `--reshape`, at `04f51ee` |
| Three changes of the schema waited for 15 s with no fault. | One was prepared. The other two waited for its rows, and meanwhile outbid each other, so that its site never got a ballot. A site with a prepared change now bids first. | 1 in about 20,000 with `--reshape` |
| A transaction with a timeout of 15 s was refused after 246 ms. | Its run had the site to itself, noticed its deadline, and took over 50 ms to say so. | 1 in about 40,000 |

For the last we first took the site from such a run and let its transaction try again (`2d1f7dd`). That broke a script which demands that a run that cannot be
interrupted is refused at once. So we removed it, and doubled the time that a run has to report.

An independent reading of the changes to the checks found several that had been loosened along with the features: the time that DDL may take, how old a site's function may be, the bound
on a block's tries, and ownership during a change. They were tightened again. The tighter bound on tries led to [five fixes](retries.md).

## The seeds that failed at `a4fe59d`

| seeds | cause | now |
| --- | --- | --- |
| `--reshape` 60600525 | A site that had been added ran under too old a schema. | [Fixed](bugs/warning_omits_added_site.md) |
| 60504515; `--reshape` 60003911, 720203505; `--retire` 730003365 | A new copy could not be read beside a slow one. | [Fixed](bugs/new_copy_unreadable_beside_slow_one.md) |
| `--reshape` 720302592; `--retire` 600396 | Going by their traces, a reseed at the switch. | [Fixed](bugs/reseed_at_switch_spoils_new_copy.md) |
| `--reshape` 60905782 | A reseed's gap began where no snapshot was kept. | [Fixed](bugs/reseed_gap_starts_at_no_snapshot.md) |
| 60405530 | Relays made marks too late for the early lane. | [Fixed](bugs/far_port_cannot_write_with_two_lanes.md) |
| 710007859; `--retire` 730003669, 730200501 | A follower of the retired site was still fetching a snapshot, so it could not know. | The check was wrong. It excuses only such a node, and demands that it too stops serving. |
| 60102955 | A block lost three times. Its two retries came while the late lane was being ended, when `late/lane.rs` gives no lease. | [Fixed](bugs/last_try_loses_as_lane_ends.md) |
| 50102044 | An unknown outcome came 0.17 s late. The leader could not commit, and the follower, which still reached a majority, went on expecting an outcome from it. | [Fixed](bugs/outcome_awaited_from_stuck_leader.md) |

Four checks were made stricter, and found nothing more:

- A retirement that keeps a copy in mid-reseed used to skip the whole replay. Now only that copy's rows are left out.
- A lost site's torn transaction is judged although it has deletions, or uses a table that DDL made. Only reclaimed tables are exempt.
- Punctuality is judged under loss and straggling too.
- `--sql --reshape` changes the order, relays and settings under SQL clients. `--mixed`, below, goes further.

**The last sweeps**, at four commits from `91e0bcd` to `b483f16`, ran 8,000 new plain seeds, 9,000 with `--reshape`, 8,000 with `--retire` and 1,700 with `--sql --reshape`.
None lost a write, gave a wrong answer or panicked. Six failed:

| seed | what it shows | now |
| --- | --- | --- |
| `--retire` 82020802 | A site lost most of its disks as it was being founded, and rightly waited for an operator. | The simulator's operator now attends to that. |
| `--reshape` 83010716 | A change of the schema waited too long. | [Fixed](bugs/lost_change_queues_anew.md) |
| `--sql --reshape` 83031490 | A sound node ended, taking its dead predecessor for a rival. | `84bc1b1` and `07541c1` address this. |
| `--retire` 84010239 and 84090937, at `b483f16` | A fill was not done 60 s after the heal. The first took 53 s, in steps of four versions, and then ended. | [Fixed](bugs/fill_held_to_small_window.md) |
| `--reshape` 84080596, at `b483f16` | A change of placement stayed in the Fence stage for good. | [Fixed](bugs/prepared_rows_outlast_dropped_copy.md) |

**Three more failed at `2153597`.** 7013749 and `--retire` 84090937 were [slow fills](bugs/fill_held_to_small_window.md), and 7020939 was
[a leader that could not commit](bugs/outcome_awaited_from_stuck_leader.md). Each passed once its cause was fixed, and each cause has a script.
`--reshape` 9300280 once refused a change of the schema after 3.5 s. It passed at `2153597`, and cannot be traced, since nobody noted the commit at which it failed.

## Everything at once

`--mixed` has SQL clients meet all the rest. They make their first schema under faults, replace a function, make and drop indexes, and drop tables and make them anew. Disks
misbehave. An operator adds and drops copies, members and sites, and in four seeds of five then retires a site. The clients of a site that is handed over
go on at its heir, and repeat there what they had no outcome for.

- **Each transaction must have gone by one placement** of the run from beginning to end, and that one must allow all that it read and wrote.
- **A lost site's transactions are not run on the model.** Their rows are taken from its disks, as far as they reached a survivor's (`sql/loss.rs`). Its clients do not change the schema. If the copy that was kept has
  part of a reseed, the replay ends at the first write that it may lack.

It found two reasons for a block to keep losing, [an index](bugs/indexed_column_keeps_block_losing.md) and [a large writer](bugs/large_writer_ignores_lease.md), as well as
[a missing warning](bugs/commit_goes_back_unwarned.md) and [a false alarm](bugs/handover_raises_false_alarm.md). It also showed that a node whose store takes no writes refuses (`55T03`) a statement that
names no owner, if a copy that its old view has is being dropped. That is allowed.

### A site that is lost during a change

`--reshape --retire` and `--mixed --retire` wait until a change of placement is at a drawn stage, and then lose a site. Often some survivors stop hearing it up to 1.5 s before
the others. The operator (`losing.rs`) does as `tidemark retire` does, from whichever plan is in force, and makes one more change afterwards. Another site may be joining meanwhile.
A lost write must be kept if it reached a holder or a leftover. If it reached only a copy that was dropped or undone it may go, and the replay shows if anybody had read it.
With the usual clients, rows of which no copy was left are not replayed. SQL clients must find them gone.
These runs found that [a copy's feed could count lost changes](bugs/undone_copy_shifts_feed_numbers.md), an hour after the retirement, that [`retire` could ask a site that had to refuse](bugs/retire_asks_site_at_outdated_fence.md),
and that [a block's last try could be overtaken](bugs/last_try_is_overtaken_by_retry.md).

### Unique indexes

With `--mixed --unique` the nodes build indexes, keep and end validations and clean up dropped tables. The transactions are the server's, but the loops that send them are the
simulator's own (`sql/background.rs`). Clients make and drop unique indexes anywhere in a transaction, give rows equal values, and read ranges that an index can answer.
No state of the replay may have a duplicate, each `23505` and `55000` must fit some state, and after the heal every index must be built and every validation gone. Even seeds lose a site during a change.
The first 80 seeds found that [a short page hid a duplicate](bugs/short_page_hides_duplicate.md), which no server's pages are short enough for.
They also showed that at the switch of a handover, an heir that is to write all of a table's rows refused a unique index on it with `42501`. That [is fixed](bugs/heir_refuses_constraint_with_wrong_code.md), and no longer excused.

These are runs of their own, so that the seeds of plain `--mixed` stay what they were.

### Two planted mistakes that `--mixed` seemed to miss

- **`TakeCopiesForEqual`** is caught, but seldom: by 3 of 200 seeds, since a site that is cut off from all at once usually leaves equal copies. With `--retire` it is 3 of 60, and `tests/mistakes.rs` asks for that.
- **`ReadNewCopyInThePast`** was caught by none of 200 seeds, nor of 300 with `--unique`. It needs a read of a new copy at a position from before its fill, which is rare even for the usual
  clients: 2 of 200 seeds of `--reshape` catch it. SQL clients read less, and never hold an old view on purpose. The replay would reject the answer, and the guard is in the core, where both kinds of
  client pass. So `--reshape` goes on guarding it, and `--mixed` is not asked to.

Scripts can drive real sessions too (`sql/script.rs`). `hot_sessions.rs` does, for what `tidemark/tests/hot_rows.rs` could show only by repeating a round until one passed.

## The search at `e5d60b41`

The search before it had two failures in 16,580 seeds. Its seeds were not noted as such. Going by their numbers and dates they were 300176044, where [the simulator was wrong](bugs/simulator_overlooks_forgotten_foreign_folder.md),
and 320102000, [a false alarm](bugs/removed_site_raises_false_alarm.md). Both causes are fixed, and have scripts. This one ran every kind of seed, from 500,000,000 on:

| seeds | cause |
| --- | --- |
| `--mixed --unique` 500430000 | A last try lost to [a retry that wrote other rows](bugs/last_try_is_overtaken_by_other_rows.md). Fixed. |
| `--mixed --unique` 501186010 | A last try lost to [a writer near its deadline](bugs/last_try_is_overtaken_by_late_writer.md). Fixed. |
| `--reshape` 501712036; 501804070 | [Prepared rows stayed for good](bugs/prepared_rows_outlast_skipped_undoing.md). Fixed. |
| 500470059, 501300045 | The check [took a long write for an ordinary one](bugs/simulator_takes_long_write_for_ordinary.md). |
| `--retire` 500888007, 501284004 | The check [expected a removed site to follow the catalog](bugs/simulator_expects_removed_site_to_follow_roles.md). |
| `--mixed --unique` 501618002 | The model [forgot a write that had been read](bugs/simulator_forgets_write_that_was_read.md). |

## The search at `a5c2d1e2`

The search at `e5d60b41` ended with 10 failures in 42,670 seeds. Three searches of commits in between had 5 in 45,040, and each of those has an entry in [bugs](bugs).
This one ran every kind of seed, from 800,000,000 on, in an optimised build with assertions. It was stopped after 81,580 seeds, of the 200,000 that were wanted, and 14 had failed.

| seeds | cause |
| --- | --- |
| `--reshape --retire` 802838027 | A wrong answer: [a compare-and-set lost to a version that was then dropped](bugs/compare_and_set_loses_to_dropped_reseed.md). Fixed. |
| `--reshape --retire` 804278008 | [A retirement is stuck](bugs/joining_site_left_at_switch_stops_retirement.md). Fixed. |
| 804032022 | [A last try lost](bugs/last_try_loses_while_commit_waits_for_tide.md). Fixed. |
| `--retire` 800336045, 800444046, 801356036; `--reshape --retire` 803738008 | [Waits that were too long](bugs/waits_outlast_two_seconds.md). **Open.** Three of the four are put there by the look of their traces alone. |
| 801728061; `--retire` 801320028, 803552046 | The check [counted a removed site among all sites](bugs/simulator_counts_removed_site_among_all.md). Mended. |
| `--mixed --unique` 800646015 | The check [took a dropped index for a duplicate](bugs/simulator_takes_dropped_index_for_duplicate.md). Mended. |
| `--mixed --retire` 801832004; `--mixed` 804370038 | The model [missed a gathering](bugs/simulator_misses_gathering_without_view.md). **Not mended.** |
| `--retire` 801416004 | The check [looked between two snapshots](bugs/retirement_check_misses_pause_between_snapshots.md). **Not mended.** |

## What it cannot see

The server, RocksDB, SQL and request ids are outside it. Readers come between a batch and its view and use old views, but
no batch lands in the middle of a statement. Disks [now rot, hang and fill too](one-driver.md). Work is free, so it says nothing of speed.
