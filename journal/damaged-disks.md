# Damaged disks and snapshots

This is the first design. What a node does about damage [has since changed](one-driver.md): it no longer waits to be spared, and keeps every damaged folder.

**The problem.** A node that found corruption emptied its folder. One bug that made all three nodes of a site do so would
have lost the site. This came from reading the code, not from a run.

**Setting the data aside is not enough.** The plan was to move it to `damaged-1`, and delete it once the node has caught
up. But three empty nodes take themselves for a new site, elect a leader, catch up with nothing, and would then delete all
three copies. So a node says that it has data set aside, and a site does not restart while such nodes and empty ones make
a majority: a commit may be on no other disk. The first and the latest damaged folder are kept, and no more.

**Checking a snapshot.** Chunks had checksums, but those faithfully carried damage that was already on the source's disk.

| option | what came of it |
| --- | --- |
| RocksDB's `VerifyChecksum` | Not in the Rust crate, and we have no unsafe code. Not tried. |
| Scan the checkpoint, and look up every 128th key to reach the filters | Caught a flipped bit at 5 to 80% of a file, and missed one at 90%. It seems that a read takes a damaged filter for "may match". |
| Scan it with filters pinned, which reads them as each file opens | Caught all six. Chosen, with at most 20 files open, to bound the memory. |

The check runs beside the transfer, and only the end mark waits for it. A 2.3 GB snapshot took 8.1 s in all.
The block cache later proved to hide damage from this scan, and [checking-files.md](checking-files.md) replaces it.

A source that finds damage does not start again empty at once, since the node that asked has no data either and the site
would be left with one disk. It hands over, keeps voting, and leaves when the others are a majority without it.

**A transfer that outlasts the log.** The leader trimmed its log at 512 MiB whatever was under way, so a snapshot that took
longer than that much writing arrived too old, every time. Holding back flushes at the source would cover the transfer, but
not the catching up after it. Instead the log is kept 32 times as long for a member that answers and has room. That is
still a bound (and without it the test needs a second snapshot): a member that cannot copy the store within 16 GiB of log needs a higher `--log-kept-mib`.

**Failing disks in CI.** A tmpfs needs root, and `RLIMIT_FSIZE` gives `EFBIG` and not `ENOSPC`. So debug builds inject
errors where the store calls the kernel or RocksDB. That tests our handling. RocksDB's own recovery from a full disk has
only been tried by hand (state-store.md).
