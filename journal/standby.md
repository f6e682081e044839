# A standby

## The problem

The freight files copy `bookings` to a neighbour, and keep `slots` private. When a port was destroyed 15 s after a backup, 1,743 sold slots
looked free. The file could mend that, but only table by table, and a table that was made later had no copy again. Request ids could not be
copied at all, so a terminal that repeated its last request at the heir booked twice.

## The options

| | for | against |
| --- | --- | --- |
| The parser turns `[standby]` into lines of `[report_copies]`, as it does for `[home_copies]` | Loss and gathering need no change. | It cannot name the tables that the file does not list, or the ids. And a file that `retire` has written expands again when it is read, into a placement other than the one that the sites expect. |
| Real copies at the standby | A takeover needs no further change. | The standby becomes an eager peer of every partner of its port. That costs every booking, for the sake of a day that may never come. |
| **Report copies that the placement works out** (chosen) | One map in the placement. They follow new tables, new copies and inherited rows. | A copy can vanish when the reason for it does. |

I began with the first, and gave it up on paper at the second objection.

The price of the third is paid in `keep_standbys_copies`. When a port is lost, its standby's copies would go with the line, in the very step
that counts them among the last copies. So that step writes them out as ordinary report copies. For the same reason a standby holds what its port *writes*
as well as what it copies: otherwise a port that inherits a partner's rows would take its standby's copy of them away, which may be the furthest.

The heir's own standby holds the inherited rows from the removal on, with no rows yet. That is safe because they are sealed, and the gathering
fills every holder that was not one before.

## Request ids

An id says that its transaction's rows are there. So a lost port's ids were thrown away, unless a handover had filled the heir. A standby has
ids and rows from one stream, so it keeps them too, unless it was amid a reseed. If it is behind another holder, it has fewer ids than are
true, and never more. Another heir does not get them: that needs a gathering for ids, which have no read rule.

## Waiting for it

`tidemark.await_standby` adds the standby to the sites that an answer waits for (`commit/spreading.rs`), which `await_holders` and DDL already use. If the
leader is lost meanwhile, the log's list of sites that have not confirmed stands, so the client gets `40003` and never a false yes.

Any site on that list gives `40003`, not only the standby. The session's idea of which site that is can be older than the leader's.

An independent check found two holes in the first build. The value at the commit counted, so a block could turn it on after its INSERT, and the repeat of such a block
was told at that INSERT that it had committed, with no wait. And the session refused a site with no standby before the leader had looked at the id, so an heir said "nothing
was written" of a request that had committed. Now it must be on before the first answer, and the leader refuses, once it knows that the run is no repeat.

Its recorded runs found two more. A write to a group's row was answered once the standby had the stream, but a standby keeps no such rows, so 2 of 5 runs lost answered
writes. It now waits for another member. And during a live handover the heir looked for ids in what was still its report copy, so 313 of its own 1,590 writes got `55T03`.

The wait is for the standby's mark and views, which is more than it needs: its log's confirmation would do, and for an early write would come one lead sooner.
That is not built.

The stream to a standby takes no relay. If another holder has more of the stream when the port is destroyed, the tables that only the standby holds count as incomplete,
and the operator must accept them.

## Checks

One simulated cluster in four has standbys, which `apply` and `retire` change. `crates/tidemark/tests/standby.rs` cuts a port off under load, and finds at the heir
every write that had waited, and not the one that had not. The simulator's clients do not ask for the wait, and `verify` has no standby yet.
