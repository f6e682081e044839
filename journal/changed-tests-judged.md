# Changed tests, judged

A fault test may be replaced only by one as strict. This page judges each test and check that changed between `18214c43` and `af909403`.
The verdicts come from reading the tests and the code that they cover. The reviewer ran nothing. [What became of the ten](#what-became-of-the-ten) was added by the one who made and ran the mends.

No change was found to hide a wrong answer or lost data. Ten are weaker than they should be, and four of those follow a loss in the product.

## Not as strict

| test | what it no longer showed | the reviewer's mend |
| --- | --- | --- |
| `a_new_site_has_every_change_of_the_schema_before_it_serves` (`b324e365`) | Its tap drops every `Decided`, and steps now travel in those. So the new site never takes a step, all 15 delays stage the same case, and the check behind `serves` is never reached. | Drop only messages with `decree: None`, sweep to 3 s, and assert that the site serves in some run. |
| The simulator's check of refusals after a cut (`de9fcf27`) | The 500 ms grow by the round trip, under the default setting too. That is documented. But the check takes the round trip from the node that it judges, so a node that overstates it excuses itself. | Cap it at the longest delays that the simulated network has given between the two sites. Add the allowance to P44. |
| `verify`'s `may_have_suspended` (`de9fcf27`) | Under `"carry"`, a commit is excused if all later samples name the peer. With no sample, every commit is excused. | Also demand one sample in the phase that names it. |
| Seeds with a sudden loss, and `a_prepared_change_of_the_schema_keeps_no_site_from_retiring...` (`b324e365`) | Neither undoes the change before the retirement any more. One of two sites cannot, which is a documented loss. A majority still can, and the seeds no longer try that. The script's steps also grew from 60 to 90 ms. | Have the seeds ask for the undo again, without waiting for it. Go back to 60 ms. Add the majority to P140. |
| `a_removal_that_undoes_a_change_needs_no_joining_site...` (`b324e365`) | It now loses the sites before the switch is proposed. Once the survivor has accepted the switch, its next round must complete it, and the removal then needs the joining site. Before, it did not. | Add that case, with the joining site started again, and state the limit. |
| `the_heir_of_the_only_voter_takes_its_place...`, deleted (`b324e365`) | An older folder may name one voter among several sites. If that one is lost before the first decree renews the voters, no quorum can remove it. Its heir used to take its place. | Bring the rule and its test back, or say in the upgrade steps that all sites must run once before any can be retired. |
| `lost_coordinators::check` (`b324e365`) | It asks whether LOW is a member after the retirement, and not before. One that wrongly dropped LOW would skip the check. | Check LOW if it is a member at either time. |
| `one_of_two_sites_that_is_lost_as_the_switch_is_proposed...` (`b324e365`) | It waited for the proposal. Now it kills at three fixed delays, and nothing shows that one of them meets the proposal. | Log a line when a step is proposed, and wait for that. |
| `falling_back_from_a_switch_that_has_been_accepted_is_caught` (`b324e365`) | Any panic counts as a catch, even one while the fault is being staged. | Accept only a violation, or the panic of the assertion on the survivors' stages. |
| `the_planners_copies_are_counted` (`1552e2b9`) | It expects an answer, which a planner that copied 4 million nodes without counting them would give too. | Also bound the node's peak memory, as `large.rs` does. |

## What became of the ten

Nine are mended, and one is still open. A second reviewer read the first six mends, and found that each only adds runs or assertions.
That reviewer made the other three.

| test | state | what was done and seen |
| --- | --- | --- |
| `a_new_site_has_every_change...` | **Mended** | As suggested. With `IgnoreCatalogFence` planted by hand it fails, at a delay of 2 s, which the old sweep did not reach. |
| Refusals after a cut | **Mended** | The allowance is capped by the longest delays that the network has given, summed over the links of any detours. P44 states it. None of 1,400 seeds fails this check. Six of them stopped at another, "a block keeps losing". No mistake was planted to show that the cap catches one. |
| `may_have_suspended` | **Mended** | `verify` asks each node by itself every 150 ms, through `tidemark.copies`. A commit is excused only if one of those looks in its phase names the peer. |
| The undo before a retirement | **Mended** | The script is back at 60 ms, and P140 names the majority. Before the fence, the seeds again ask for the undo seven times in ten, and do not wait for it. |
| A removal and the joining site | **Mended** as a test | `a_removal_after_the_switch_was_proposed_waits_for_the_joining_site...` shows the wait, and its end once that site is back. The product's loss stays, and the manual and the changelog state it. |
| The heir of the only voter | **Open** | Neither the rule nor its test is back. [Upgrading](../docs/upgrading.md) and the changelog say what to do. Those steps come from reading the code, and were not tried on such a folder. The second reviewer agrees that this is a loss in the product, which no test can mend. |
| `lost_coordinators::check` | **Mended** | As suggested. |
| `one_of_two_sites_that_is_lost_as_the_switch_is_proposed...` | **Mended** | A node logs each step that it proposes. A fourth run kills the other site at that line, half a round trip before the proposal can be there. |
| `falling_back_from_a_switch...` | **Mended** | As suggested. |
| `the_planners_copies_are_counted` | **Mended** | The node's peak must be under 256 MiB, and is 69. It was not run against a planner that does not count. |

**The stricter `may_have_suspended`** also demanded `samples(history, phase, site).any(|it| it.suspended.contains(name))`. The judge's own tests
passed. But one run of `verify --counters 4 --lanes on --outages carry`, with seed 1943273540 on a crowded machine, had 139 anomalies in 4,745
checks of that promise, the first in its last fault, `split WEST`. All its other promises were kept.

The product seems to have been right. SOUTH's log shows that it suspended NORTH 0.2 s before the first of those commits, and until after the phase. But the phase
has no sample at all: it lasted 3.5 s, and the two calls of `status` that overlap it took 2.4 and 3.8 s. The first, asked before the phase, does name NORTH.
So the gap was real, since that check excused every commit of such a phase on no evidence, and it took a look at each node by itself to close it. Why `status` took so long was not looked into.

## As strict

| change | why it is sound |
| --- | --- |
| A COMMIT is dated from its lease (`05877592`) | The check was wrong, since the block had begun by then. Only a retry that ran at the tick of its grant is excused, and it is still judged from that request. |
| `a_run_that_has_the_site_to_itself...` (`00a47f58`) | It keeps the old assertions, and adds a case for held keys. |
| A key hold counts as having the site | The product rests four times as long after either. |
| The two scripts that use `form_queue_for_site` | They need it to form a queue at all. Their limits are the same. |
| `large_writes_leave_no_pieces_staged_while_they_queue` (`d562cf4b`) | It counted from before the write had lost. It now asserts four times, with the same 600 ms. |
| `each_stalled_mark_keeps_a_snapshot...` (`207bfcf5`) | Only the preparation changed. |
| `a_reseed_in_the_middle_of_a_sell_out...` (`207bfcf5`) | The old run and three more must pass, and the planted mistake must still be caught. |
| The simulator's state of rest | The default keeps its rule, and gains one about suspended peers. |
| The simulator's waiver for a suspended peer | It needs `"carry"` or an operator's request, and the suspension in that node's status. |
| `verify`'s rules for progress and witnesses | They apply only under `"carry"`. |
| The scripts' `retire()` | It drives the real core, and waits the same 30 s for every site to settle. |
| `hold_back_steps` in place of hidden pings | It stages the same differences between sites, under the same assertions. |
| The replacement of `a_site_that_alone_may_have_switched...`, and the new `no_survivor_switches...` | The votes that they tested are gone. The new ones cover both outcomes, and check rows too. |
| Two scripts that cut the coordinator off at the fence | A site that is cut off can no longer fall back alone. The sweep still demands both outcomes. |
| `a_site_that_has_not_heard_of_the_last_change...`, deleted | The choice that it tested is gone. |
| The scripts in `tests/defects/placement`, and the backup of the last survivor | They are staged differently and keep their verdicts. Three need one more site, for a majority. |
| `a_group_that_has_lost_two_members_keeps_every_surviving_write...` (`af909403`) | One of two sites can no longer begin a change, so the other is lost just after. It reaches the same stage, with the same assertions. |
| `lost_port.rs` | A coordinator that is cut off must now be refused, and the retirement must still end. |
| The rest of `interruptions.rs` | Taking a booking for copied by its number is exact, where counting was not. The one new excuse applies only to a new test. |
| The scripts that use `deploy` | They follow its new defaults. The stolen node now tries its certificate too. |
| The other limits of SQL | They read what the planner would now skip, or demand a spill where there was a refusal. |
| Pinned bytes, formats, plans, metrics' names and the leader's rooms | They follow intended changes. |
| The simulated host and log | They shed and sync as the server now does. |
| Three names that left `open.txt` | Their scripts must now pass. |

Seed 213 of `two_sites_can_be_retired_whenever_they_are_lost` lost a survivor's acknowledged writes. Its check was not weakened, and
[the bug has since been fixed](bugs/second_loss_amid_gathering_empties_copy.md).

## Changed afterwards

- `sessions/outages.rs`: the write that a cut-off owner must refuse now flips its value. Setting it to what it was changes no summary, and so rightly commits if its table is late.
- `verify --reshape` failed once with four writes that "needed" a site that was split off. It takes each placement's eager peers from `plan FILE`, but `apply` now starts from the order in force, so
  it judged by an order that the cluster need not have had. It now writes the planned order into the file. The judge is unchanged. That run's real order was not kept, so this cause is inferred.
- `backup_lacks_survivors_row_beneath_reseed` and `lost_member_numbered_kept_changes_otherwise` say `lanes = "off"`. They were written for one lane, and their `late_tables` now brings two.

The second reviewer read these four too.

| change | verdict |
| --- | --- |
| `sessions/outages.rs` | **As strict.** The old write was one that the manual lets commit. |
| `verify --reshape` | **As strict.** The judge now goes by the order that is applied, so the same anomaly would show again if the inferred cause were wrong. An order that `apply` chooses is left to other tests. |
| The two scripts with `lanes = "off"` | **As strict.** They run as they did when they were written, with the same verdicts. |

## From `7c3033ae` to `67a6d1e0`

The verdicts come from the lines that these commits removed from tests and checks.

| change | verdict |
| --- | --- |
| Seeds with five or more sites run at the pace of many sites (`fbfd8f5d`) | **As strict**, but only seeds with up to four now have the usual pace. |
| `replaced_rows.rs` reads the deferred rows from the turn | **As strict.** It is the same condition. |
| Two samples of `0A000` are replaced, since they now work | **As strict.** |
| Two names left `open.txt`; formats are pinned anew | **As strict.** |
| A committed write that awaits the standby may take 2 s longer, and `bench` counts no stale plan for a block that wrote nothing | Both follow the manual. The reviewer made them, so another has judged them below. |

Another reviewer, who wrote none of these, read their diffs and ran none.

| change | verdict |
| --- | --- |
| `check/refusals.rs` gives a write that awaits the standby `wait_max` more (`a6ca6ece`) | **As strict.** No client asked for that wait before, and `spreading.rs` ends it after just that time. Refusals and all other writes keep their limit. It could be tighter, since a program that fails or writes nothing gets the extra time too. |
| A quarter of the writes at a site with a standby await it, and seeds with a sudden loss ask for the undo (`a6ca6ece`, `22370b7e`) | **As strict**, with one more check. Those seeds take other courses, so one that now passes shows no fix of what it showed before. |
| `may_have_suspended` | **Stricter.** It no longer holds merely because no sample came. |
| `verify` counts the standby as needed by a write that awaits it | **As strict.** Only the check of progress uses that, and only for the new kind of write. |
| `one_of_two_sites_that_is_lost...` | **Stricter.** The three earlier runs are unchanged. |
| `bench` counts no stale plan for a block that did not book (`c20d3ead`) | **As strict for what is promised**: such a block runs only plain SELECTs, which may read an old prefix. But a short run may then have no booking to judge. `evidence.rs` failed once with none, so the change was undone, and `bench` again counts such blocks. |
| The samples of `0A000` in `roles_and_ports.py` and `stored_texts.slt` (`e7927ee9`) | **As strict.** Each asks for the same refusal of a statement that is still unsupported. |
