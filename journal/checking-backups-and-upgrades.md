# Checking backups and upgrades beside lost ports, and what the manual excused

**The problem.** Continuous backups and rolling upgrades each had a test of their own. No recorded run had either beside a lost port, a retirement or an interrupted
`apply`. Nobody but its author had read the lane chooser or the last fixes. This check was made by someone who had written none of that, on one overloaded machine.

## The recorded runs

`lost_ports.py` already cut migrations, `apply` and `retire` short, and lost one or two ports at any step. Two scripts now build on it, so that all of it happens at once.

| script | what it adds | the planted mistake |
| --- | --- | --- |
| `saved_ports.py` | Every site saves, and `retire` gets the URL. No row may be lost that is 5 s older than its port's loss. Eleven restores a trial are held against the record. | `TakeLogForComplete` was caught in the first trial. `MergeEveryBase` was **not** caught in two. The sites' bases may be too close in time. The test in `continuous/record.rs` catches it. |
| `upgraded_ports.py` | Nodes go to the made-up next release and back, by SIGTERM or SIGKILL, and `upgrade` is cut short. | A next release that never takes up the new format was caught. |
| `long_reads.py` | Slow cursors, long scans and bulk writes under faults, against a model. | Hidden writes were caught. |
| `hot_chains.py` | Bursts on five hot rows. 142,699 commits equalled the model, in a trial build whose chains need no least rate. | A hidden call was caught. |
| `operators_day.py` | A runaway report, a mass delete and a stolen leader, by the manual's steps. | A rotation without `shut` was caught. |

The first two ran 56 trials, 24 of them with upgrades, and compared 469 restores. The last 15 trials had both fixes below, and passed.

No restore differed from the record, and no upgrade failed to end. A quarter of the positions were refused, since they lay between a removal and the next bases.
That is as documented, and the trials spend much of their time there.

## What was found

| bug | found by |
| --- | --- |
| [The later of two lost ports lost what it had saved since the first stopped](bugs/second_lost_port_loses_saved_rows.md). | Reading, and 5 of the first 17 trials. |
| [One old or sealed copy held the whole backup back](bugs/one_old_copy_holds_back_the_backup.md). | 1 of the next 24 trials. |
| [A closed berth could be booked just after CREATE FUNCTION](bugs/new_function_lets_closed_berth_be_booked.md). | Reading the chooser. Its other choices only move waits, since the two rules check them. |
| `restore --without` left a torn group open, a rewritten table empty, and a sequence behind its rows. | Asking what a port can do while it runs and does not save. |
| [`each --resume` wrote rows twice](bugs/resumed_backfill_writes_twice.md). | A warning in the manual. |
| [A connection became an administrator's with no certificate](bugs/promoted_role_needs_no_certificate.md). | The same. |
| `retire` left decrypted rows in the operator's folder, and did not say that an heir would lack the request ids. | The same. |
| [A stolen first node kept clients from their site](bugs/stolen_first_node_shuts_clients_out.md). | Using the connection strings just as `deploy` wrote them. |

The first two have one cause. The rows of a lost port were read by the machinery for a whole cluster, which takes the least of all ends. That is safe for a restore, and loses data in a rescue.

Three of the older recorded checks failed by their own errors. `copy_answers` and `replace_machines` could not have passed since the scope became `'all'`, and nothing had shown that, since CI does not run them.
A first form of `hot_chains.py` passed without reaching any chain, which only a profile showed. Each call now computes a little, so that the leader is busy.

## What held

- The handover's fix, and naming both sites if the one that has handed over is stopped too soon.
- A restore to the middle of an index's build or a constraint's validation. Builds end, and trials are dropped.
- `pg_dump` refuses a view whose column an added one would capture. A bundle had none of the planted literals and passwords.
- Cursors beside DROP TABLE, TRUNCATE, DROP INDEX and a rewrite, for 45 s. One whose copy was dropped got `55T03`.
- 105 queries in four time zones. Ten differed from PostgreSQL 15, where its own index or merge join goes wrong in the hour that a zone skips.
- The check of S3's credentials was only read, since trying it could call a cloud's metadata address.

## What the manual still excuses

| it says | verdict |
| --- | --- |
| A sequence is dumped with one site's counter. | PostgreSQL then repeats a value once it reaches the next site's block, which for an `integer` is tens of millions of draws away. No site knows the others' counters. **Not mended.** |
| A transaction that writes a late table may use another site's replaced row of it. | Inherent, if its writers are to wait for nobody. It is serializable. |
| A block in line may be shown commits that are then lost. | It cannot commit. |
| No log holds a password. | If the word `PASSWORD` is mistyped, the literal behind it is logged, as in PostgreSQL. **Not mended.** |
