# Leaving format 10

**Problem.** 9dc97aed is the release of format 11, and had about 50 gates that kept it within format 10 until `tidemark upgrade`. They were to go. But folders in formats 7 to 10 must
still open, and so must those of a cluster that ran 9dc97aed and never had `upgrade`. Their logs name no format.

| option | verdict |
| --- | --- |
| Read "no format" as 11. | One line, and wrong. Four gates run while the log is applied: the conduct at a step, `asked`, `last_update_of_dropped` and a stream's end. Members save their state at different entries, so one would have applied an entry in format 10, and another would replay it in 11. |
| Have an admin site decree format 11 by itself. | It needs a majority of the sites. A port that starts while it is cut off would work in format 10 meanwhile, so every gate would have to stay. |
| Rewrite each folder at its first start. | The members' logs would no longer agree. |
| **The site's next leader logs one event.** | Chosen. It is ordered with all else in the log, so a kill leaves it done or undone, and it needs no other site. |

The event is `Found` with a format, which 9dc97aed already applies. It also says that the site has no fence anywhere. That is true there, since a new leader in format 10 lifts all fences in the same entry.
The four gates stay, as `Course::is_past_format_10`. A follower reads in format 11 before the event reaches it, as a site in 11 already read the copies of one that `upgrade --without` had left behind.

**What I had not expected**

- The handshake refused a peer with less in force than this program's oldest. But a node of 9dc97aed says 10 while its disk is empty, also in a cluster of format 11. Amid a rolling upgrade, it could never have
  rejoined under a new leader. No earlier pair of releases differed in their oldest format, so nothing had shown it. The check is gone. A program that does not know 11 is still shut out.
- `Request::takes_proposed` and `TimetableNews::leads` could not be deleted: 9dc97aed decodes neither from a gap. They are now `Unused`, which is sent and never read, so the next release can drop them.
- The probe in `each.rs` is not about format 10. It asks whether a node is of the command's own release, so it stays.

**An heir with an old node** confirmed an id without its rows, since it could not settle a doubt. No such node can be in a cluster with this release. The operator's program can still be newer than all nodes,
so `retire` refuses a cluster in format 10 before it changes anything.

That refusal, kills during the migration and a roll into a cluster of 9dc97aed in format 10 were [tried by hand](checking-the-last-fixes.md). **Not tested:** folders of format 10 that were stopped amid `apply` or `retire`.
`second_loss_in_format_10_skips_backup` and `old_id_is_confirmed_without_its_rows` now stage their losses after the migration, since no cluster can stay in format 10.
