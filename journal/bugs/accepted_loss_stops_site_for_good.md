# After `--accept-loss`, a holder that has more stops the site for good (open)

**How it showed.** Two of a site's three disks were emptied. The third lacked a write that a holder had. With `--accept-loss` the site elected a leader, and then stopped with
"has later data from this site".

No numbered promise is broken: a majority of the disks is gone, and going on would break the holder's prefix (P27). But the flag is meant to let the site go on, and here it does not.

**Cause.** A site cannot take its own updates back from a holder, and a holder cannot go back.

**What was tried.** A build in which the site does not stop, and treats that holder as unreachable, so that `apply` could drop its copy and fill a new one.
On the script's cluster the site took writes again. But the holder went on answering reads with the lost row and without the new one, its transactions that
read the copy were refused, and `apply` made no progress in 25 s: a change waits for each holder to confirm the stream, which that one never can. So that trades a site
that stops for copies that differ for good, and was undone.

A reseed is no cure either. It merges versions by position, so it cannot take away a row that the writer has never heard of. Nor would emptying the copy be
enough, since the holder may have committed transactions that read the lost row.

**Why the site cannot take its updates back unasked.** A holder has only its part of each transaction (`Outbox::address`). Take two runs. In one the lost transaction took a slot, which is copied. In the other it also wrote the booking,
which is not. Every disk that is left is the same in both. In the second, taking the update back gives writers half a transaction, and taking it from the holder undoes a row that the holder's own commits may have read.
Keeping both leaves the copies different. So a site that goes on by itself is wrong in one of the two runs, and `--accept-loss` consents only to the loss of whole transactions.
What is left is to close those rows to writers until an operator has looked at them, and that is a retirement. One that lets the port keep its name would be a new feature.

[The runbook](../../docs/runbook.md#a-site-waits-for-an-operator) retires the site, which keeps the holder's rows.
Its tables that have no copy must then be exported or restored. That was run on the script's cluster: the heir had the lost row, and took writes.

**Test.** `tests/defects/disks/accepted_loss_stops_site_for_good.py`, expected to fail.
