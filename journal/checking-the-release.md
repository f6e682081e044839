# Checking format 12 as a whole

A model that had written none of the product ran all of [tests/promises](../tests/promises/README.md), for the first time since `a5c2d1e`. It also tried what nobody had: cycles, doors beside faults, referrals and the latest fixes.
It then wrote the two fixes below, which another model has read. The new promises are [P196 to P206](../tests/promises/promises.md#the-rest-of-format-12).

## What was found

| find | how | what became of it |
| --- | --- | --- |
| A leader panicked when the placement changed beside blocks that waited for windows. | Both runs of `verify` with counters and `--reshape`. | [Fixed](bugs/apply_beside_windows_stops_leader.md). |
| An answered id stayed free at its port, also with no fault. | Reading the first fix. | [Fixed](bugs/answered_id_is_free_at_its_port.md). |
| A new row's version counted a deletion that came later. | Another's run of `verify`, among 100 ports. | [Open](bugs/new_row_starts_above_later_deletion.md), and in the README. The judge was left as strict. |
| For a moment, an heir gives `42501` for its port's rows. | `two_owners_handover`, in its second run. | [Open](bugs/heir_refuses_write_at_the_switch.md). It is only a refusal. |
| `retire --lost` gave up a running port, since the only other site was restarting. | `pipelines`, which gives that flag for live ports too. | [Partly fixed](bugs/running_port_is_given_up_while_others_restart.md), and in the README. |

## All the checks, at `a395f9a8`

Three ran at a time on four cores, beside builds. Of 94, 83 passed. `long_writes` was not staged, since the machine was too busy. None lost a write or gave a wrong answer.

| failed | cause |
| --- | --- |
| `verify_reshaped`, `verify_carried_reshaped` | The panic. Neither got as far as its final reads. |
| `verify`, `verify_sizes`, `verify_paper` | For a few seconds, too few reads were under 1 s old. Each time syncs of 200 ms or more had just been logged at many nodes, and the last two failed within two seconds of each other. So we blame the machine's disk. Their lags were true. |
| `stock_clients` | The scrub did not find its damage in 12 s. Its thread has a low priority, and a build had filled those cores, but the node's log was not kept. The check now says how far the scrub has got. |
| `mixed_reshaped` | Its own error. An heir outside a group rightly refused the repeat of a write to that group, which had never committed. |
| `roles_and_ports`, `listed_sql` | Outdated. One expected `LISTEN` and `NOWAIT` to be refused, and the other gave an option of ours to PostgreSQL. |
| `saved_positions_minio` | `minio` was not installed. |

Another model read the four changed checks, and found them as strict. CI runs none of these, which is how a panic on a plain `apply` came to last.

## New checks

| check | what it does | result |
| --- | --- | --- |
| `two_owners` | The attempts of a request go to one port, choose their owner by chance, overlap and time out. A third of them find nothing to write. | Held under both settings of `outages`. Through a handover it found the last row above, and nothing took effect twice. |
| `floods` | 500 clients keep two ports' doors shut, beside faults and DDL. No try is repeated, so no refusal can hide behind a repeat. | Of 37,974 tries, 18,464 were refused at a door. None had an effect, and none of the locks that were sampled was kept. |
| `together_among_many` | `together` among 20 ports on full cores. A debugger showed cycles of 22 and 25 ms at two leaders. | Held under both settings. |
| `stops` | A node is told to stop just as another fails, and a site of one node is paused, stopped and killed. | Held. Nothing shows that a leaving member had to stand. |
| `distant_locks` | Four ports count under one lock, with a copy, a report copy and none. One holder is cut off for 19 s. | Held. That holder got `55P03`. |

By hand:

- **A full disk that withdraws its stop.** `replaced_keeper_vouches_for_full_disk` ran with ten other endings: the node is stopped gracefully, killed or left running, and gets room before, after or never. It withdrew each time, and the old keeper never went on with it.
- **Look-ups that may lapse.** 13 ways to read a row beside a catalog, such as functions, cursors and feeds, each got `40001` once the row had changed, at the owner and at a copy.

## After the last change

The plain build of `0ccc6dbd` ran seven checks at a time on eight cores of a busy machine, each once. Nodes and ports were killed, paused, cut off, wiped and put on thin lines, under both settings of `outages`.
Blocks, windows, counters, forwarded writes and triggers were in use. **No answer was wrong, and no write was lost but by the false `--lost` above.**

| what | result |
| --- | --- |
| All 102 checks but `bench_at_peak` | 98 passed. `long_writes` was not staged. `two_owners_handover` and `pipelines` are in the first table. |
| | `mixed_carried` failed by its own error, which is not mended. A port's DDL on another's home table was in doubt, and its repeat rightly got `42501`, which the check takes for no answer. |
| The booking desk, with counters and exact reads: six runs, 53,531 attempts, 93 faults | One flag: a client's own lock timeout in the first 2 s, behind a fast clock, [as before](checking-format-12.md). At least 85 commits were in windows, which is few. |
| The replay test with guests: one lane, two, and `"carry"` | No anomaly in 82,416 transactions. |
| `together` with thin lines and empty disks, and four of the checks under `"carry"` too | Held. |
| `tests/upgrade/from` the real `9dc97aed`, and the ten endings of a full disk | Held. |
| Planted errors | All were caught: the controls of 16 checks, nine in the desk's record, three in that of `verify`, and a write behind the replay test's back. |

One change came after that, to mark the folder's format before a graceful stop. On `4bdf2e4d`, these passed: `verify` and `together` under both settings, `verify_forwarded`, `stops`, `rolling_restart`, `disk_faults`, and two of those endings.

**Not tried:** `bench_at_peak`, so every load here was light, but for `floods`. Nor `verify --forward` under `"carry"`, since those flags exclude each other. The checks that have no control, such as `mixed` and `stops`, were given no planted error.

## The last commit

`b07c0c0c` changed `retire`, and the full test passed on it from a fresh clone, with the stored data of every earlier format. A second model then read the last four fixes, and ran a debug build.
`pipelines`, `lost_ports`, `retire_and_apply`, `verify` and `verify_reshaped` passed. **It broke the fix of `retire` in four ways, and found [a wrong answer](bugs/overlapping_attempt_is_told_sold_out.md) with `two_owners`.** Both are open.

From a fresh clone, `./run demo` built and ended its tour in about five minutes, and the README's four ports took their row. The plain build of `4bdf2e4d` was upgraded to from the real `9dc97aed` under load, and its package served outside the checkout.

## The known bugs of `9dc97aed`

Every one that lost data or answered wrongly is fixed or refused, but for those that [the README](../README.md#known-issues) names. Each of those has its argument in this journal.
One of them is no proof that a fix is impossible: [a change that waits after a rotation](bugs/rotation_keeps_change_from_site.md) needs a new protocol, which was not built.
Of the five scripts that first showed its last bugs, four pass as they were written. The fifth can no longer stage its fault, and [its stricter successor](bugs/sealed_copy_lets_backup_outrun_open_copy.md) is in CI.
