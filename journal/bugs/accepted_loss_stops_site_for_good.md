# After `--accept-loss`, a holder that has more stops the site for good (open)

**How it showed.** Two of a site's three disks were emptied. The third lacked a write that a holder had. With `--accept-loss` the site elected a leader, and then stopped with
"has later data from this site".

No numbered promise is broken: a majority of the disks is gone, and going on would break the holder's prefix (P27). But the flag is meant to let the site go on, and here it does not.

**Cause.** A site cannot take its own updates back from a holder, and a holder cannot go back.

**What was tried.** No fix, since either would be a new protocol. [The runbook](../../docs/operating.md#a-site-waits-for-an-operator) retires the site, which keeps the holder's rows.
Its tables that have no copy must then be exported or restored.

**Test.** `tests/defects/disks/accepted_loss_stops_site_for_good.py`, expected to fail.
