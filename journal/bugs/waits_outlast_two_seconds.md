# Three kinds of statement wait for other sites for longer than 2 s

**Open.** It costs only time: no answer is wrong, and no other statement is held up by the wait itself.

**How it shows.** Beside a site that sends 380 ms late, with no `statement_timeout`: a write of 60 MB took 5.5 s, a unique index 4.5 s, and the
last of 30 `CREATE TABLE`s that were sent at once 17.4 s. All of them succeeded. The promise is that waits for other nodes end after 2 s in all.

**Cause.** Each needs more than 2 s of round trips there, and is allowed them for as long as it makes progress.

- A stream has at most 8 MB unconfirmed, and 4 MB with the script's memory, so 60 MB take fifteen round trips to an eager peer.
- A unique index is two changes of the schema, with every site's verdict between them.
- Changes of the schema are decided one at a time, and each needs the slow site.

**What was tried.** The same script with `statement_timeout = 2000`, which is the promised bound. The large write and the index were refused (`57014`), and only 4 of
the 30 tables were made. So the bound would not make these statements quicker: it would make them impossible at that distance, for every tool that sets no timeout.
We kept the progress. A client that needs the bound sets `statement_timeout`.

Then each case was built and measured by itself, twice, beside the same slow site. None of these changes was kept.

| case | as it is | what was built | result |
| --- | --- | --- | --- |
| 60 MB | 5.7 s | The window, the holder's backlog and the queues for peers were made 16 times as large. | 1.8 and 2.4 s. But those queues may then take the node's whole memory budget, and on a link of under 30 MB/s no window would do. |
| A unique index | 5.7 s, and 2.3 s on a table of one row | The builder and the waiting statement looked 25 and 10 times as often. | No gain: 5.2 and 5.7 s, and 2.3 s. The time is spent on the link. One plain change of the schema takes 0.86 s there, and an index needs two, with a verdict between them. |
| 30 tables | 17 s | A queue that moves gave no more time. | All ended within 2.4 s, but only 3 and 4 tables were made. |

Deciding several changes at once would shorten the third, but that is another protocol, and was not built. It would not keep the promise either: one `CREATE TABLE`
at the slow site itself, after another site's, took 2.0 to 2.3 s. So at that distance only a refusal can end a change of the schema within 2 s.

The run with a timeout also showed an index that overran its `statement_timeout`, which [is fixed](unique_index_overruns_timeout.md).

**Why no fix is possible for these three.** An eager peer must have a write's rows before it commits, and a link has a finite speed. A unique index needs every site's verdict between two decisions.
For any bound there is a sound link on which that takes longer. The statement can then keep the bound only by being refused every time, which breaks the promise that it works.

**Test.** `tests/defects/reads/waits_outlast_two_seconds.py`, which is expected to fail. `long_waits_cost_only_time.py`, beside it, shows that the results are whole and that a timeout ends each wait.

The simulator has shown three more ways, which are fixed: [a queue of changes that all fail](failing_changes_wait_for_each_other.md), which is of the third kind, and two
behind writes that keep their memory while they wait for a slow site: [a wait that starts anew](wait_for_memory_starts_anew.md), and [a write that is overtaken](write_is_overtaken_for_memory.md).
