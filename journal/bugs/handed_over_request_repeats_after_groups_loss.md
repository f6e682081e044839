# A request ran again after its group came back from a backup

**Who found it.** An independent test of the operator's tools.

**How it showed.** P wrote to a group and handed over to H. The group's last member was lost, and H loaded the rows from a backup. The repeat sold again. `d253b174` gave the first answer.

**Cause.** H held the rows without their receipt, and took that for the loss of the write. That is right only beyond the cut of the writer's own loss.

**Fix.** Anywhere else, a missing receipt leaves the request in doubt. `retire --backup` then settles it: if an earlier retired site's id names a part that is loaded from the same backup, its heir gets it as a restored id.
The first try took those sites from the group's former members. A continuous backup's cluster file does not name them, so all retired sites' ids are extracted.

**Cost.** If the group is lost with no backup, or with one from before the request, the repeat gets `55T07` and does not run. `retire --backup URL` extracts more ids for a day after another retirement.

**Test.** `tests/defects/takeover/handed_over_request_repeats_after_groups_loss.py`, with both kinds of backup.
