# Bounding work in bytes and time

**The problem.** A node limited work by counting rows and steps, and counted most of it after it was done. Outside scripts
showed what that costs at 6632af8:

- One call of `format()`, in a statement of 120 bytes, computed for as long as anyone waited on the thread that owns the node. The gateway then
  sent the statement to the next leader, and the site lost its majority.
- A scan took 512 rows at once, whatever their size. An `UPDATE` of one row in a table of 2 MB rows read a gigabyte on that
  thread, and deposed leader after leader. `SELECT count(*)` took a node with a budget of 512 MiB to several times that.
- An error could carry 90 MB of text, which nothing counted.
- `tidemark.changes` in a write read whatever the store had. That was a wrong answer, and not a matter of limits.

Figures here are single runs of the development build, on a 32-core machine whose load average was between 7 and 95.

## The feed in a write

We could have refused it. But a consumer that reads the feed and saves its place in one transaction is the feed's most natural
use, so it is now an ordinary read of all the fragment's keys. The read rule and the validation of long transactions then apply
unchanged. Three things had to be added.

- The leader's newest changes are not in the store yet. Each writer's changes arrive in order, so the store is read up to the
  first one that is in the overlay, and the overlay after that. It does not matter what the store receives meanwhile.
- A waiting transaction is not run again if its remembered reads still hold. A feed read is not among those, so it must say
  so. With that line removed, the simulator found a wrong feed in 2 of its first 56 seeds.
- A reseed makes the feed skip ahead. A feed read that overlaps one waits, and is refused with `55T02`.

The simulator used to accept any prefix of the feed from a write. It now demands the exact feed.

**What went wrong.** With pages bounded in bytes, every page searched the feed anew. About 2 seeds in 1,000, all with pages of
one byte, then refused a small transaction for being too long. A page now goes on from where the last ended.

## One meter for built-ins

| option | why not |
| --- | --- |
| Mend `format()` | There are about 500 forms of built-ins, and each new one could bring the fault back. |
| A cost function for each | The size of a result often cannot be known without doing the work, and a forgotten function fails silently. |
| Pass a callback into every built-in | Casts, `Ord::cmp` and `Display` have no room for one. |
| Run every transaction on another thread | It costs each booking a hand-over, and the thread that is stuck is still lost. |
| Count allocations in the allocator | RocksDB's cache fills on the same threads, and the simulator could not repeat a run. |

We chose a thread-local meter (`value/src/work.rs`). A call runs under an allowance. It is charged for its arguments at once, and
for its result in `check_size`, which every built-in already called before allocating. If the allowance is too small the call
gives up, the transaction pays for twice as much, and the call starts again. A new built-in is covered unless it is worse than
linear. Comparisons note their own work, which covers groups, joins, `DISTINCT` and `UNION` with no code in any of them. The
meter also replaces the separate accounting for LIKE and numeric series, for constant folding, and for casts, and it meters the
parameters of a Bind.

`cargo run -p tidemark-value --example costs` times every built-in and cast on hostile values, against what it is charged. The
worst is `exp(999)`, at 7 times its charge, and it takes 0.16 ms. No other reached 3 times.

The meter is not free. In `booking_cost`, the best of three runs went from 4.47 to 4.69 microseconds for a booking, and from 2.79 to
2.88 for a quote.

We kept the stopwatch in `executor`, which charges a tenth of real time. It is the only guard against a step that nobody thought of.

## Parsing

**A wrong guess.** We expected `sqlparser` to backtrack exponentially, as in `position(position(...))`, and wrote a dialect that
counts its steps. Then we tried 52 kinds of nesting to a depth of 20 on the old build. None took over 0.15 s, since version 0.64
remembers its failures. The dialect was deleted.

The real faults were duller. Compiling took 1 to 2 microseconds a byte, and was charged 0.08. Memory was worse:

| text | estimate | measured |
| --- | --- | --- |
| 20,000 rows of ten literals | 190 MiB | 219 MiB |
| 200,000 rows of one | 248 MiB | 501 MiB |
| 50,000 times `(SELECT 1)`, in 537 KB | 108 MiB | 1,149 MiB |
| 17 KB that uses a `WITH` query 300 times | 3 MiB | 556 MiB |

One estimate, which now weighs queries and brackets, sets both the time and the memory that are paid before a parse. The compiler
reserves memory as its plan grows. Two quadratic paths were closed too: 30,000 assignments of different shapes to one record took
29 s, and a 300 KB literal in a `WITH` query that is used 30,000 times took 20 s.

## Memory

The core and the sessions each had a pool of their own design. Both are now `base::MemoryPool`, and each exists twice: once for
reads and once for writes. A role that may not write never draws on the second, has its own background threads, and cannot
take the last eighth of the connections. On the
client threads, which all share, a reader that has computed for half a millisecond waits in a queue that releases two at a time.

## A request that silenced a leader

The gateway cannot know which of its requests did it.

| option | why not |
| --- | --- |
| Resend nothing | Every failover would show, to thousands of clients. |
| Resend all, to be run in the background | They would conflict with each other, and then run one by one with the site to themselves. |
| Refuse at the second lost leader | Two stuck leaders of three are already a lost site. |

So the gateway tries each request first, on a background thread of its own node and with the budget of a leader's thread. One that
takes half an election timeout is refused. This is a second line of defence: we know of no statement that still gets that far, so
the simulator stages one (`tests/promises/resending.rs`). The trial sees this node's rows, so a request that is slow only on newer
rows passes it. A request that crashes the process would crash the node that tries it.

## The hostile test

`crates/tidemark/tests/hostile` attacks a site of three nodes of 1,536 MiB, whose table of large rows is larger than its cache. A
stranger pesters every port. A reader and a writer send about 50 kinds of statement, and endless calls of every built-in and cast
in the registry. A guest and a terminal make the attacks of `tests/defects/security` that need only a connection. Beside them a client on each node writes a row every 5 ms. Each of those writes must commit, with no election and no
node over its budget. Large updates need no excuse, now that they travel in pieces.

Its first runs, made after the fixes above, still found two faults:

- A reader's unread answers filled the sessions' one pool, and a write of 40 KB then lost its connection with `53200`. That is why
  the sessions' pool is split too.
- **A query string of several statements is parsed once before any of them runs**, to report syntax errors first, and nothing
  metered that. A reader's 8 MB of text took a node to 5.2 GB, long after its timeout had ended the statement. We first blamed the
  estimate above, which was indeed too low, but mending it changed nothing. The node now stays at 0.6 GB.

The long form found a third. A writer with a timeout of 3 s got its answer after 7.6, because the leader waited for a call that had
been paid for. Had that run been given the site to itself, every other write would have waited too. The leader now abandons a run
that is half a second overdue. Otherwise the long form passed: 139 attacks or batches in 6 minutes, with three rounds of built-ins.
The most memory was 1,023 MiB. The slowest small write took 594 ms, beside an update with an answer of 30 MB. That run
still excused refusals during the three large updates. The short form has since passed without the excuse, in 90 s.

With four fixes undone in one build, it caught these:

| undone | attack | what it reported |
| --- | --- | --- |
| Pages bounded in bytes | four scans by a writer | An election each time, and up to 1,953 MiB. |
| The meter's allowance | `format()`'s width, by a writer | Nothing came back, and we stopped the test after 100 s. |
| Bounded errors, and separate pools for sessions | unread errors | A small write got `53200`. |

## Left as it is

- A writer's single statement could take 1,400 MiB to compile, on any budget. That was [mended later](review-of-the-lanes.md).
- Clients whose roles may write share their pools. A hostile one can make the others' messages of over 16 KiB fail with `53200`, and
  their long transactions wait. It cannot affect a smaller transaction.
- Readers and writers share the caches of rows and of plans, so a reader can make writes slower, though not fail.
- A sort, a parse or one call cannot be interrupted once it is paid for, so a cancelled statement may keep its background thread for
  some seconds.
