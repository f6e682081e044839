# Sessions run statements late

## The problem

A transaction that is sent in one piece must never get `40001`, so the leader has to run all of it at once. But the
protocol does not say where a transaction ends until it has ended: a pipeline is a run of messages, each owed a reply in
order, and only the Sync shows that nobody was waiting.

## Options

- **Run each statement on a snapshot as it arrives, and again at the leader.** Simple, but every booking would run once
  more than it needs to, and its answers would have to be held back anyway. Not built.
- **Buffer raw messages until Sync, then interpret them.** A Parse error must be reported without waiting for a Sync, and a
  COPY needs its reply at once, so this needs a second interpreter for the exceptions. Not built.
- **Interpret at once, and leave gaps in the output** for the answers that need data. Chosen. One path serves query
  strings, pipelines and open blocks: they differ only in when the gaps must be filled. The price is taking things back
  when an earlier statement turns out to have failed: later replies, Parse, Close, BEGIN and SET.

A Flush is honoured only when no more input has arrived. If the Sync came with it, the transaction is still in one piece.

## How we know that taking back does not show

`protocol.rs` has transcripts that pass on PostgreSQL 15 and on Tidemark. `protocol_fuzz.rs` holds random conversations
with both and compares every reply. It found one bug (an empty statement could be bound in a failed block) and two
harmless differences, which it now allows and names. After that, 1,000 conversations of 40 exchanges agreed.

## Cost

Measured on the `dev` profile (optimised, with debug assertions), on a 32-core machine at a load average of about 70, so
read these as upper bounds. They are the CPU time of a node's client threads, with pgbench on 32 connections.

| | prepared | extended | simple |
| --- | --- | --- | --- |
| read one row (all of the work) | 25 µs | 25 µs | 26 µs |
| insert one row (without the core's work) | 38 µs | 43 µs | 88 µs |

- The simple inserts have a million different texts, so each is compiled to learn whether it writes. The reads have 1,000.
- `strace` counts one `recvfrom` and one `sendto` for each transaction (4,110 and 4,084 for 4,000, logins included). The
  kernel is 40% of a read's samples.
- 3,000 connections with a prepared statement each took 6 KB apiece, and 350 µs to log in.
- With 20 endless functions started, a small read on the same node took 3 ms. When their clients left, CPU use fell to nothing.

## Smaller choices

- **Answers hold values, not protocol messages**, so a repeated request id can be answered in binary after a first try in text.
- **A repeated BEGIN...COMMIT gets `55T05` even when it is sent in one piece**, since that is the rule as users are told it.
- **A missing table gets a second look at the site's present**, for up to a second. Scripts create tables at one site and
  load at another straight away, when the other may still read from before the DDL's fence. Only errors pay for this.
- **A pipeline's own DDL is replayed on a scratch snapshot** to describe later statements, so the pipeline stays in one piece.
- **Replies are written by hand**, and only decoding and SCRAM come from `pgwire`, whose messages own their strings and rows.

## A wrong guess

To name the row in a `40001`, the first version took the first place where two runs' reads differed. For `max(id)`, which
scans backward, that blamed the row before the one that had changed. It now looks for a version newer than the snapshot,
then for one that is no longer seen, among the first 256 rows that the statement read.
