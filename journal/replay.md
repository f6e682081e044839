# Replaying random SQL on PostgreSQL

**The problem.** The order between sites held in every test, and yet clients got wrong answers at 6632af8: from portals, request ids,
report copies, the feed and functions. The simulator runs no SQL, and `verify` knows the answers only to its own few statements. We
wanted a test in which a new kind of statement costs three lines and needs no model of what it means. [docs/replay.md](../docs/replay.md)
describes the result.

## Decisions

**PostgreSQL is the model, and it gets the same messages.** A transaction is written in full before it is sent, as a list of protocol
messages, so the replay repeats its portals, row limits and formats too. It follows that a transaction cannot depend on its own answers.
A compare-and-set uses a version that an earlier transaction read.

**An unknown outcome is settled by the feed.** We considered three ways:

| way | why not, or why |
| --- | --- |
| Repeat the request under its id until it is known. | A refusal speaks only for its own attempt, so a repeat that keeps getting `23505` settles nothing. And every write would need an id, which the main job does not have. |
| Add a row to a side table in every transaction. | A booking would no longer be one call that touches only its own tables, and that shape is what we most need to test. |
| **Every write puts its request's number in a `tx` column.** | The feed then gives its position, even if the row is overwritten. Only deletes, DDL and large values need the side row. |

The feed is itself under test, so it is not believed: each of its changes must be one that PostgreSQL makes at that point, and the
final rows must agree. A transaction that reads the feed is replayed against that checked copy, cut at its position.

**What a site holds is a condition in PostgreSQL's text.** Row-level security would have left the text alone, but PostgreSQL 15 refuses
COPY FROM on such tables.

**An error has a window instead of a position.** A write that was refused with `23505` is tried, and rolled back, after each commit from the
last that its site had acknowledged to the last that had begun. It must fail in the same way once.

## What it catches

At 6632af8, with nine features skipped, 7,175 transactions showed nothing. We then allowed one at a time, for 8 s with no faults. All
figures are single runs on a busy machine, and one wrong write makes many later answers differ.

| feature allowed | what the judge reported | cases |
| --- | --- | --- |
| Reading the feed | A transaction at the leader missed the newest change. | 54 |
| A function that reads the table being written | Answers and rows differ. | 1,500 |
| Queries that name no owner | Report copies were silently left out. | 66 |
| Naming a report copy | `55T03` for a transaction that only reads. | 46 |
| A portal fetched between other statements | Its rows differ from PostgreSQL's. | 8 |
| A row limit on a query that writes | Rows beyond the limit were written. | 86 |
| `after`, set late or reset early | It was ignored. | 56 |
| Another statement under a used id | It was not refused with `55T06`. | 52 |
| A write under `tidemark.at`, then repeated | "Already committed", though it never did. | 11 |

It did not catch the commit that was reported as `53200`, in 40 s of holding nodes' memory: that needs a large answer to a
`BEGIN ... COMMIT` in one string, at the one node that is full. Nor does it look for a write on a stale copy, which is serializable.

To see that it also judges the order between sites, we built a server that made one of the simulator's planted mistakes, and ran the
bookings mix for 10 s with no faults. All five that we tried were caught:

| mistake | wrong answers, of about 15,000 transactions |
| --- | --- |
| `IgnoreFence` | 766 |
| `SkipClockWait` | 110 |
| `LiftBeforeUpdate` | 1,045 |
| `WriteAfterPostponing` | 145 |
| `OverlookChanges` | 661 |

## Longer runs

As the fixes landed, between 7a179fe and 39feddd, we made 16 runs of 45 to 150 s under faults, with nothing skipped. They allowed values of up
to 32 MiB and faults of up to 20 s, and covered a cluster of one site, the 14 ports of `mutual.toml`, `fences = "own"` without `leave_behind`, and
late lanes, with and without summaries. They replayed about 590,000 transactions, and found no anomaly. One more run ended early because
the machine's disk was full.

On the default cluster the sites chose no late lane by themselves, in the one run of the bookings mix that reported it. So set
`lanes = "on"` to test lanes. No run can cause a reseed, because `tidemark up` has no flag that shortens what a stream keeps.

## Where the test was wrong

- It wanted a notice at the same place among the other messages as PostgreSQL sends it. The protocol lets one come anywhere.
- It took a query string with a COPY FROM STDIN in the middle for one piece, and so objected to `40001`. But the earlier statements'
  answers must go out before the COPY can ask for its data.
- One statement assumed that a partner's first rows had arrived, and got `23502` when they had not.
- With every size of value equally likely up to 1 MiB, 45 s wrote over a gigabyte. Large values are now about a third as common.
