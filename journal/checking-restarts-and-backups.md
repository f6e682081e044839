# Checking whole restarts, relays' tags and who may save

An independent check of the fixes up to `cf2793d2`, on real processes, with a debug build on three busy cores and a light load. The promises are [P161 to P167](../tests/promises/promises.md#whole-restarts-relays-and-saved-writes).
It found one loss, by reading the saver: [disks that go back to a snapshot saved over later writes](bugs/disk_that_goes_back_saves_over_writes.md). That is fixed.

## What was tried

| promise | runs | result |
| --- | --- | --- |
| P161 | Power returns after 12 s at three ports of four, twice. Then `backup --without`, `retire`, a repeat at the heir, another whole restart and DDL. | Just the ports that lacked a holder waited. The retirement freed them. |
| | Old disks from before an `apply`, from its middle, and from before a table got its home, with the only witness of a sale away. | No second sale. The site stopped, or waited for the witness and then stopped. |
| | Two ports of four are retired together, and restart together. | Both waited, and exited once a survivor was up. |
| | Every node is killed during each of four `apply`s, one of which adds a port. | Each went on when run again, and every copy had every answered write. |
| | Under `carry`, a cut-off port restarts after 12 s with its clock right, an hour fast and an hour slow. It is resumed, and later restarts behind a detour. | No write used a replaced row, and the detour cleared it. |
| P162 | Twelve kills and stops of one or two nodes of three at a cut-off port, with TLS, request ids and a backup. | No refusal for a restart. All 608 writes were at each copy once. |
| P163 | A chain of relays with TLS goes from `9dc97aed` node by node, then through `upgrade`, a holder's failover, a relay's restart, two `apply`s and DDL. | After each step every copy had a gap-free prefix with all answered writes. |
| P164 | Each refusal, twice over, and with another risk's name. | A refused run leaves nothing that lets the next one pass. |
| P165 | A port goes on saving to an encrypted backup while it is cut off, and is lost. With one lane and two, the backup is read at once or late. | At once, all 60 writes were kept. Late, it warned, kept no half, and the repeats ran. |
| P166 | A store that comes late, a new place and back, each node copied in turn, a wiped node, an emptied folder and an emptied stand-in for S3, with failovers between. | It saved again each time. |
| | An older copy is put *into* the folder. | **A saved write was lost.** |
| P167 | The lost port's rows come from a copy at the heir or a third port, a standby, a folder, a continuous backup, or that and a copy. Or it hands over, and its heir is lost. | 60,000 rows, each once. |

Three things are as documented, but may surprise.

- After a stop of over 10 s, a site that waits shows its own rows as that old, so `max_lag` refuses them too.
- With its clock an hour slow, a restarted site gave a lag of 0.6 s for a copy that was 14 s old (X17).
- A port whose rows no other site holds sells again on old disks, though its backup has the sale. To ask the backup would make writes depend on the store.

`status` still advises `retire --backup DIR`, which is refused, with the right advice, if the file has a `[backup]`.

**Not tried:** a relay that lies, outside the simulator; `--earlier-backup`; forks with a second loss; and the reseed's window, beyond the small fills of those `apply`s.

## The changed tests

These were judged by reading their changes. Only the last two were also run on an earlier build.

| change | verdict |
| --- | --- |
| The simulator's check of standbys | Right, and barely wider. The heir counts from the operator's request on, a little before it takes over. Any of the operator's plans already counted at any time. Its new test demands that a planted early answer is caught. |
| Its model of a loss | As strict. It adds a row only if a survivor has stored it, and the site deleted it before the gathering, so the end state is the same. A read that lacks the row meanwhile now fails. Such a write was already excused from the check of whole copies. |
| The verdicts in `tests/runner` | The same rules, with three tries and twelve scripts that may be staged again. A Rust test that did not run now fails. The searches take the first find among the same seeds. |
| Scripts that now give `resume` or `--give-up-saved-writes` | The same staging and verdicts. |
| `retired_port_sells_after_rotation`, `retired_port_keeps_advisory_lock`, `forked_copies_keep_out_saved_writes` | They demand a refusal where they demanded a cure. Each checks its words or its effect, and fails on a sale, a lock or a missing row. |
| `fast_clock_moves_time_for_good` | As strict. The write that it no longer needs is now refused, and it adds another. |
| `sealed_copy_lets_backup_outrun_open_copy` | Stricter than the report's script. On `9dc97aed` it stages the same fault, and finds the slot without its booking. |
| `started_copy_saves_in_clusters_place` | **Mended.** It waited for the third node to lead, which happens only by chance, and once it was not staged. With the second as the laggard it still fails on the build before its fix. |

The fix above changed two scripts. In `moved_cluster_never_saves_after_rehearsal` and `later_restore_has_lower_versions`, the cluster that returns now gets `backup --resume`, and the first demands the refusal before that.
