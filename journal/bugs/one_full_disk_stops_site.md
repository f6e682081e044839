# One full disk stopped a site of three

It lost nothing, and the site went on once the disk had room. It was the cost of [a fix of lost writes](replaced_keeper_vouches_for_full_disk.md), and a review of the manual's exceptions listed it (P52, P59).

**How it showed.** S stops gracefully, and the leader K keeps its final state. S's disk fills, K crashes, and both start again. K's new process and the third node were sound, and yet waited for S's disk.

**Cause.** The new process cannot tell a crash of K from a freeze: it may have been started on a copy of K's disk. Say it goes on, and a write is acknowledged, of which S can save no trace.
S restarts, the old K thaws and vouches for it, and the two go on without the write.

We had written here that no fix was possible. That argument took a full disk for one that can change nothing, but **a full disk can still delete**.

| option | why not, or why |
| --- | --- |
| Trust a lock on K's folder, or the machine's name, to show that the old process is dead | A copy of a virtual machine has both. |
| Let the keeper's word lapse after some seconds | Safety would rest on the clock of a frozen machine, and a slow restart beside a dead node would stop the site. |
| Write the claim into the log's segment, which is allocated already | It fails on a file system that copies on write. |
| Delete a file at every start, so that only that process can be vouched for | A start that fails on a wrong flag would use the stop up. |
| Delete it only when the keeper's seat has been claimed and the disk cannot save that | Chosen. No case that worked before changes, and no message. |

**Fix.** The log's keeper counts only while an empty file `stopped` stands beside it (`store/src/log/stop.rs`). S deletes that, syncs the folder, and only then reports that it has no keeper. Its next start is like one after a crash.
The file is made after the stop's frame, and only for a new stop, so a write that was waiting for room cannot bring it back.

**Test.** `tests/defects/disks/one_full_disk_stops_site.py`, unchanged, now has a write after 0.1 s. `replaced_keeper_vouches_for_full_disk.py` now goes through this path, and shows that the old keeper vouches for nothing.
There are also scripts in the simulator's `restart_rule.rs` and in `consensus/tests/seats/stopping.rs`, and a test of the folder.

**What is left.** A disk that hangs cannot delete either, so the file [now goes sooner](one_hung_disk_stops_site_of_three.md). It is not done before format 12, since the last release would not notice the missing file.
