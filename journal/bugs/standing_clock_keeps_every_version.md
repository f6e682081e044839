# With `leave_behind = false`, every version was kept for a whole outage

**How it showed.** By reading, and then in the simulator: a site below a lost one kept every version of a row that it updated in the outage. A long one would fill its disks.

**Cause.** The window of history is measured by the site's clock, which stands still there while writes go on within its tick.

**Fix.** While the tick stays the same, the window is measured by the site's age (`History::outlasted`).

**Test.** `a_site_whose_clock_waits_for_a_lost_one_still_collects_old_versions` in `simulator/tests/promises/between_sites.rs`.

**Cost.** One more field in the site's saved state. Between 5 and 10 s of history are kept in such an outage.
