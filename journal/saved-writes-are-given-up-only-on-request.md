# Saved writes are given up only on request

Recovering a lost port had grown by special cases, and the last ones brought new bugs. Five of those that were left had one shape: a backup had
a write, and the command ended without it. The aim was one rule, and refusals in place of further paths.

**The rule.** `retire` leaves out nothing that is saved, unless it is given `--give-up-saved-writes`. That flag is to the backup what `--lost` is to the port.

| case | before | now |
| --- | --- | --- |
| [No `--backup`, but `[backup]` in the file](bugs/retire_ignores_configured_backup.md) | silent loss | It is read. |
| A folder, although the file has `[backup]` | silent loss | Refused. |
| The store or key cannot be read | | Refused before any change. |
| [A copy that cannot be continued](bugs/forked_copies_keep_out_saved_writes.md) | accepted without the writes | `--accept` is refused, with commands that put the saved tables beside the kept ones. |
| [A lost heir's folder from before its acceptance](bugs/heirs_folder_lacks_rows_yet_to_be_loaded.md) | silent loss | Refused without the earlier folder. |

**Options that were not taken.**

- *Refuse without `--backup`, instead of reading the file's.* It makes the operator type what the command knows.
- *Skip the backup if the heir is the standby.* A port that is cut off from its standby still saves. The price is that a takeover now waits until the lost port's
  backup has been read, and needs the store. The flag gives the old speed back.
- *Call the flag `--without-backup`.* It also goes with `--backup DIR`, where that name would be nonsense.
- *Refuse a late backup whenever an open copy lacks one of its writes.* That is sound, and the least code. But the store being down during the first run is the
  ordinary reason for a late backup, and every table without a copy would then have to be loaded by hand, without request ids.
  [Reading up to the first such write](bugs/sealed_copy_lets_backup_outrun_open_copy.md) is as short, and deleted a guess and a list.

## Who may save

A copy of the data folders has the cluster's id and log. Three fixes had tried to tell from the logs whether it is the cluster, and an up-to-date copy cannot be told so.
The bug of a [folder that is put back](bugs/rolled_back_site_saves_no_more.md) stayed open for the same reason. Both go once a folder notes where it lives.

| the folder | saves |
| --- | --- |
| is the same inode on the same machine | unless the backup [shows that it has gone back](bugs/disk_that_goes_back_saves_over_writes.md), and has a commit since |
| is another, at the same path on that machine | if the backup has no commit after the copying |
| is anywhere else | no |
| has saved to a folder that is now empty | no |

The mark of a copy is erased when it sees the backup grow by an entry that its log got after the copying, so one node of a running site can be moved.
At first it was enough that the backup had such an entry. But a copy that was behind gets those from the other copies. Otherwise it takes
`tidemark backup --resume`. A flag of the node was rejected: it would stay in the unit file, and be copied with it.

The machine is `/etc/machine-id` with the node's host in the cluster file. The host name was rejected, since a container gets a new one at each start.

**What cannot be told.** A clone with the same machine id, address and path differs from the original in nothing that a node can see, and no more does the first start of a
cluster on a bare mount point differ from one on an empty share. The manual says both. Two more follow from a new folder's having no note:

- **A node on an empty folder beside copied ones** looks like a wiped node of the real site. To doubt every such folder until it has seen the backup grow would stop the saving whenever a rebuilt node leads first, which is common, to guard against a rehearsal with a missing folder.
- **A new node that leads within 10 s** has not yet been a follower that saw no head. It is in the place of a site's first leader, and for it too an empty folder is what a new share looks like.

In each case the bytes are saved, and the rows are still at the site. It takes the loss of that site as well to lose a write.
