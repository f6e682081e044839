# Trying to get round the fixes, and checking the detours

This was an independent check, on real processes on one very busy machine. It judged answers, and took no timings. The scope and the wait for holders had a check of their own.

## Other cases of each fixed kind

| what was tried | result |
| --- | --- |
| 68 statements that draw from a sequence, beside PostgreSQL 15 | 14 differed in silence. [12 are mended or refused](bugs/rows_computed_early_have_effects.md). Two are joins under a LIMIT, which depend on the plan. |
| `load`: 250 random files in mixed encodings, delimiters, quoting and orders of columns; 11 odd ones; 35 with ids | [Three faults](bugs/load_alters_values_on_a_guess.md), now fixed. Six random files still differ from what their writer meant, as documented: `""` is the empty string, and `\N` between tabs is NULL. |
| 27 ways to replace or change a table under a consumer, on two kinds of table, by cursor and by `seq`, at the owner and at another site | No change was missed. About a third of those changes are refused. A replaced column shows in no feed, and the manual now says so. |
| Consumers that begin at a snapshot and change node with every page, beside large writes by two members of a group and 45 faults | 897,701 changes, and 1,188 comparisons with a later snapshot, all equal. |
| Compare-and-set on a group's row in the same runs | 1,250 wins, each on a version of its own. No reseed was staged there. |
| Cursors and versions after `retire --lost --backup`, and cursors after two restores of one backup | All were refused. |
| 22 ways to give a request id and 11 to leave one behind, through PgBouncer in transaction mode, with 10 leaders killed | 1,640 requests, each sent three times, took effect once. No id stayed on a connection. |
| 21 handovers under load, of a port that was cut, paused, killed, slow or behind a detour, before or during the command | None of the 18 without `--lost` lost a write. Of three with it, the one that was wholly cut off did, as it must. A port with empty disks was called "only cut off", which is mended. |
| A torn group after a restore, then a restart, a handover, another backup and another restore | Five kinds of use got `55T02` at two sites until `--accept`. |

d723344f's `backup` refused a newer cluster, but already at its cluster file. So the nodes' own refusal was not reached.

## The promises under faults

The list is [the ledger](../tests/promises/promises.md). 27 of its checks ran at 08b068d5 with the fixes above, and 24 passed.

- `woven` and `woven_lost_port` failed because their model had a transaction's changes in key order. It now has the promised order, and is otherwise the same. Both then passed.
- `draws` found [a bug that d723344f has too](bugs/lost_far_setval_exhausts_site.md), which stays open.

Six ran at d862bd1f, and all passed: `verify`, `verify_two_lanes`, `verify_reshaped`, `verify_beside_cut_links`, `mixed_two_lanes` and `woven_lost_port`.
Eleven records of `verify` had about 900,000 attempts in all, and no anomaly. The other checks were not run, among them `bench_at_peak` and those on loop devices.

## The detours

No lost write or wrong answer was found. `verify_beside_cut_links` is new: it cuts links amid storms of other faults, between nodes with certificates. Three runs had 186 faults.

The rest is from reading. A sealed message passes the same tests of its sender as a direct one, and names that sender inside, so a relay can neither forge nor reflect it.
The nonces are 24 random bytes, as `crypto_box` shows in its own example. Three things are worth knowing.

- Probes and echoes are not sealed, and an introduction has no date. A node that lies can draw a detour to itself and drop it, or put an old key back. That costs only time.
- A relay can repeat a sealed message for as long as its receiver runs. Safety rests on the protocol's tolerance of late duplicates.
- The library does not reject a weak public key. Only the node that signs one could be harmed by it. Its audit was of 0.7.1, and we use 0.9.1.

## Tests that were changed

- The seven scripts that became tests of limits stage the same faults, and now check rows that they did not. All passed.
- `Mix::staged_wait` excuses only time, only in three scripts, and only without a timeout. Their variants with a timeout never had their histories checked. Now they do.
- The other changes that were read are upgrade steps: the scope, `direct_connection`, `--lost`, `--accept`, `--format text` and `--no-detours`. The last keeps each fault as complete as it was.
- `backup_has_part_of_lost_members_transaction` asks for something else now: that a torn group is named and sealed, and keeps the survivor's write.
- `connection_misses_replaced_table` went with its mechanism. What replaced it refuses every time, where that refused once.
- The shared harness adds `--lost` and the scope `'held'`, so those scripts show nothing about the defaults.
- Cut links have joined many seeds' faults, so a pinned seed no longer takes its old course.

## The manual

The tutorial, and the runbook's first step for a lost majority, worked as written at 79ccd67e. The pages on limits, failures, SQL, transactions, sequences, tables, roles, security, loading and lost ports were reread.
Two exclusions can still surprise: the number of calls in a join depends on its plan, and a lost port's request ids since its last backup are gone, so a repeat at its heir can take effect again.
