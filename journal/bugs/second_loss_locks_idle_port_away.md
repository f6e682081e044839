# Open: after a second loss, an idle port cannot show the rows that it was handing over

**How it shows.** B hands over to A, and A is lost at `switch`. Its removal leaves B with the last copy of B's rows. C is then lost before they are gathered. `retire` refuses two losses, and B refuses every client.
The rows stay on B's disks, and nothing erases them.

**Cause.** A site that has handed over is idle, and refuses every read, even of the roles that a login needs.

**Tried.** [Other leftovers](second_loss_locks_last_copy_away.md) can now be read, and that does not reach this case. An idle site would have to admit administrators and show its catalog too. There was no time to build and test that.

**Test.** `tests/defects/placement/second_loss_locks_idle_port_away.py`, which is expected to fail.
