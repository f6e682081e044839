# Checking files, and disk quotas

## A check that a cache answered

**The problem.** One bad byte on a leader's disk was copied to each member whose disk was replaced, until no node could
serve. The source of a snapshot did check its checkpoint, by scanning it ([damaged-disks.md](damaged-disks.md)). But it
opened the checkpoint with the live store's block cache, whose keys are the same for hard-linked files, and
`fill_cache(false)` still looks in the cache. So every block that a query had read was "checked" in memory, while the
damaged file was sent. The receiver checked no data block, and voted. The old test missed this because it damaged a
store that was closed.

| option | what came of it |
| --- | --- |
| Scan with a private block cache, at both ends | The smallest change. Not built: a scan skips blocks under a range deletion, checks other reads than those that are sent, and decompresses every block. For scrubbing it would also keep a whole checkpoint alive for the length of a pass. |
| RocksDB's `VerifyChecksum` or `VerifyFileChecksums` | Not in the Rust binding, and one call that cannot be paced. |
| Have RocksDB record a CRC-32C of each whole file as it writes it, and compare files with that ourselves | Chosen. |

The binding does not expose those checksums either, so `state/manifest.rs` decodes them from the manifest. That ties about
60 lines to RocksDB's format. An unknown field is reported as a failure and not as damage, and every snapshot test would
show it after an upgrade. In return:

- The source checks the very bytes that it sends. Its checking thread has gone, and with it the `Wait` pieces that a
  source with a hung check would have sent for ever.
- The receiver reads every file back with direct I/O before the snapshot can be installed.
- Every byte is covered, filters and indexes too, with no decompression.

## Scrubbing

The same checksums make scrubbing cheap: one sequential direct read of each table file, and of each log segment, whose
frames have checksums of their own. A pass holds no checkpoint. A file that fails counts as damaged only if it is still part
of the store afterwards, and a segment only if a live entry lies at or before the damage. That is how a compaction or a trim
under the scrub is told from damage.

Trimming past a damaged entry did not at first cure it, because a restart read trimmed frames too and refused the whole log.
Every frame records the state before it, so recovery now starts again after damage, and fails only if live entries are missing.

The first test on real nodes damaged a short entry, and no scrub ever found it. The entry lay in the log's last block, which
the next append writes again from memory, and so had mended.

## A quota is not a full disk

**The problem.** After a quota had been exceeded for a few seconds, a site never took a write again. We treated `EDQUOT`
like `ENOSPC` and retried. RocksDB resumes only after `ENOSPC`; it keeps `EDQUOT` as a fatal error for every later write.

| option | what came of it |
| --- | --- |
| Stop the node | It needs a supervisor, and reads stop for as long as the quota binds. |
| `DB::Resume`, or an `Env` that turns one error into the other | Neither is in RocksDB's C interface. |
| Open RocksDB again inside the process | Its write buffers have no write-ahead log, so the node must replay the Raft log anyway. That is a restart. |
| Report a full disk until a test file can be written, and then restart in place | Chosen. Reads go on meanwhile. |

The test file is as large as one write buffer, so that a few free bytes do not cause a restart after each flush.
`statvfs` does not show a user's quota, so the reserve still gives no early warning of one.
