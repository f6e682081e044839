# Answers that no COMMIT replays

**The problem.** A block's answers come from a snapshot, and its COMMIT checks them at a leader. But a client also acts on answers that
no such COMMIT follows: a write that fails or finds no row, what it reads afterwards, and "that row is another site's". Three places
decided whether those were fresh enough, and each left something out.

**The rule.** Such an answer is final only once all that it has read is confirmed.

| the answer | who confirms it |
| --- | --- |
| On the site's own snapshot, from a fruitless write until a real one | The site's leader, for each copy that was read, report copies included. |
| In a rehearsal | A run at the owner. One run does for all later ones only while the block reads nothing but that owner's own rows. |
| A stop at another site's rows | The first is only a hint, and costs no wait. Each later one is a report, under the rule of freshness. |

## The choices

| question | options | chosen, and why |
| --- | --- | --- |
| A fruitless write on a report copy | Refuse it, or send it to the owner. Ask the writer. | **Ask**, as `max_lag = 0` does. No block that used to commit is refused, and it works where nothing is forwarded. |
| When are later reads confirmed? | At COMMIT. At each statement. | **At the statement.** At COMMIT the snapshot would have to move, and a block that reads a busy row would never succeed. A block with a lease or a window does wait for its COMMIT: it is going to write, and a wait would cost it its turn. |
| One set of confirmed tables for the leader and the owner | | **No.** A leader that knows the keys confirms only those, so a run at the owner says nothing of a third site's other rows. |
| How does a leader say that a stop is fresh? | A new refusal. A report. | **A report.** It passes the rules like any answer, names the call, and needs no format, since an earlier leader just refuses as before. |
| When may a site be tried again? | Never. A few times. While no run has written. | **While no run has written.** A transaction that does write at two sites has written at one of them when it stops, so it costs no further trip. |

## Wrong guesses

- *A fresh second run at home is enough for a call that chooses its owner.* The row can change again on the way. Beside steady sales, the old code denied 14 calls of 30.
- *A block's second query missed its node's write only for a test of `has_answered`.* It still missed 20 of 20 without that. The connection's last position had moved on, and the snapshot's had not.

## What is left

- Until an owner runs this release, it behaves as before for what is sent there.
- A function that could write, but does not this time, counts as a forwarded write, so it notifies at the owner whose report copy it has read.
