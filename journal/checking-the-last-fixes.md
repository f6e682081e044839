# Checking the last fixes of wrong answers, beside faults

[The first check](checking-what-clients-are-told.md) of these fixes had one node and no faults. This one, at `f538d883`, was made by a model that had written none of them. It ran on three busy cores, so the load was light and no time was judged.
It found two wrong answers, both by reading the code, and both are fixed.

## Beside faults

Three ports of three nodes ran twice for 80 s, once under each setting of `outages`, with 30 faults in all: killed and paused leaders, killed followers, and cut-off nodes and ports. All four clients ran at once.

| promise | what the client did | how much | result |
| --- | --- | --- | --- |
| A request takes effect once, and is never told "sold out" by its own sale. | Two attempts under one id race for a seat that nobody else wants, at random nodes. Six forms: one piece, blocks, `FOR UPDATE`, a rollback to a savepoint, a waiting list, and a missing name under a savepoint. | 3,278 answers that ended an attempt | Each seat was sold once. No "sold out" committed, and none got `55T06`. |
| A feed's consumer misses nothing. | It follows one owner's rows by cursor, and moves to any node of any port every five queries. Columns with defaults are added meanwhile. | 12,541 changes, 53 times `55T04` | No gap, and each mirror ended equal to its table. |
| `each` does every part once, at one time. | It counts up and stores `now()`. | 92 runs | Equal at all ports. No run had to be resumed, so that rests on its script. |
| A block finds a name that is newer than its snapshot, or gets `40001`. | It sums half of some accounts, waits for a new table, names it under a savepoint, and sums the rest. | 58 found it, 256 got `40001`, 17 were too early | No sum was torn, and no table lacked the row that it was made with. |

## By hand

| promise | tried | result |
| --- | --- | --- |
| No hidden row decides what a view's reader gets. | 16 statements on 7 shapes of view, while the hidden row took five values and named each port, with and without the copies. | The same answers, errors and notices each time. |
| `import` calls no broken key valid. | Eleven dumps: a second COPY, defaults, generated columns, unqualified names, a key beside another command, a later VALIDATE. | [A column that rounds](bugs/import_marks_broken_foreign_key_valid.md) got through. |
| The time of `each` is only its own. | A role with few rights sets it. | [It put the clock back](bugs/any_role_sets_the_time_of_its_write.md) in another's function. |
| An index agrees with a scan. | Shadowing by a rename, a nested function, a replaced one, and `btrim` for `trim`. | Refused, or equal. |
| A kill leaves the migration from format 10 done or undone. | The stopped and the killed archive of d253b174, twice each. All nodes were killed five times, 0.1 to 2.1 s after their start, where a start takes 1.4 s or more. | 470 answers equalled those of an undisturbed start, and `check` passed. The kills were timed, not placed, so none is known to have hit that one entry. |
| This release rolls into 9dc97aed in format 10. | Node by node, by SIGKILL, with no load. | The same 470 answers. |
| `retire` refuses format 10. | A live and a lost port, on nodes of 9dc97aed. | Refused, with nothing changed. |

## Read

- **The check of a disk that has gone back, the NULL in a feed, and the last try's fence:** nothing found. The manual still said in one place that NULL gives no rows.
- **The refusal of older backups** trusted any backup that this release's command had made, even of nodes in format 10. And `retire --lost` had the same hole as `restore`. [Both are closed](bugs/request_repeats_on_rows_from_format_10.md).
- **The simulator's `check_leads`** is sound: without it a node could excuse any lag by its own claim. Its bound is the slowest way to any site in the whole run, so it is loose in a run with a slow link.

## What stays in the README

Each has its argument: [JDBC's forms](cut-requests.md#what-a-node-cannot-tell), [old disks](whole-restarts.md), [clones and bare mounts](saved-writes-are-given-up-only-on-request.md#who-may-save),
[the change that waits after a rotation](bugs/rotation_keeps_change_from_site.md) and [planned constants](bugs/planned_constants_do_not_fail.md). No refusal was found for any that would not also stop a documented program, or a port that has kept running.
