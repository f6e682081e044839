# A site never served, and gave no advice, once two disks were put back

**How it showed.** Two nodes started once on empty folders and then on their own. The site elected a leader that could admit
neither.

**Cause.** It had gone on without their entries, so there were two histories under one log id. The census compared them by term
alone.

**Fix.** The site no longer goes on unasked ([two_emptied_disks_lose_writes_unasked](two_emptied_disks_lose_writes_unasked.md)),
so in that case it heals with every row. If an operator accepts the loss, the log records the last entry that was kept. A disk
that returns with more never joins, is no source of snapshots, and says what to do. The same goes for one that had committed past
the end of a later leader's log.

**Test.** `tests/defects/disks/site_wedges_when_disks_come_back.py` no longer reaches the fork, since the site waits.
`disks_that_come_back_after_their_loss_was_accepted_never_join_and_say_why` and
`a_disk_that_comes_back_after_its_group_went_on_without_it_stops_the_group` stage it.

**Cost.** A field in the log's state. Such a node needs an operator to empty it. If most disks were rolled back unseen, and the
new history has grown longer than the old, the fork is still not recognized.
