# Accounting for each statement

**The problem.** One report took a port's booking p99 from 48 to 301 ms, and the metrics gave that port the best write p99 of four, since
bookings and replans shared a histogram. A mass DELETE left no line anywhere. Four features were wanted (`pg_stat_statements`, latency by
function, the statement log and an audit log), and all of them together may cost a booking 3% of its CPU.

**One place.** A session tells its host before and after each run of calls, and `front/src/ledger.rs` does the rest.

| where to count | for | against |
| --- | --- | --- |
| At the leader | Sees every write, and could put the audit record in the log with the commit. | Sees no read, no address and no wait. Its one thread is the scarce resource. |
| In the cache of plans | Has the parsed statement. | A text with constants has an entry for each value, and a statement that fails has none. |
| **At the client's node, from the text** | Sees all of it, on threads that there are many of. | A node that dies between the commit and the answer writes no audit line. |

**What a statement is known by.** PostgreSQL hashes the parse tree. A follower often parses nothing of a write, so we hash the tokens of the
scanner that already splits query strings, without constants. That needs no allocation. A connection remembers the ids of its last four
statements by their address, so a prepared statement's text is not read again.

**A tag does not say what was written.** `SELECT tidy()` deletes a million rows and answers `SELECT 1`; cascades and `WITH` hide as much. So the executor's
guard counts a call's writes. The count travels in the answer, which is in the log, so it is left out below 16 and a booking's entry is no longer.

**Blocks.** Keeping a block's audited statements until COMMIT needs a bound, and loses them if the connection is killed. Each is logged when it is answered, as `open`, and one more
line says how the block ended.

**Passwords.** `pg_stat_activity` cuts a text off at PASSWORD. In an audit log that hides the SUPERUSER that follows, so there only the password is taken out. Comments are
dropped first, or a long one would push the statement past the line's limit.

**Bounds.** 16 shards of 64 rows. The row with the least use goes, and a newcomer starts from that use (LFU with dynamic ageing), so a flood of new texts displaces
only its own. A function gets a label only once a call has succeeded, so made-up names take none of the 32.

**Settings.** In PostgreSQL a changed `ALTER DATABASE ... SET` reaches only new logins, and terminals stay connected for weeks. So the cluster's values are read from the plan at each statement,
beside the session's.

**Cost.** `perf record` on nine nodes under 1,500 freight transactions a second, on a crowded machine: 105 of 38,456 samples, or 0.3%, were in this code. That leaves out one more reading of the clock. The share
will be larger at peak, where a transaction costs the rest far less. A third of those samples were in a `BTreeMap` of latency buckets, which is now a vector.
