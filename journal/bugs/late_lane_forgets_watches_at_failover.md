# In the late lane, a new leader answered what the last had promised to hold back

**Found by** reading, during [the fix that brought watches](booking_uses_late_row_after_its_closing.md).

**How it showed.** In the simulator, a second sell-out was answered 5 ms after it was sent to the next leader, while a holder that was cut off still had an assurance.

**Cause.** In the late lane a new leader may not pause bookings until the holders have its own assurance. But it did not know three things that the old ones covered.

| what it did not know | fix |
| --- | --- |
| Which rows' changes were still on their way | Until the holders have all earlier commits, a write also looks at its row's versions of the last 1.8 s. |
| Summaries that are not in the log | In the late lane, no leader offers those. Their readers needed a turn anyway. |
| That a table had only just become late | An assurance calls every table of the late lane late. Where the lane's terms are under 1.8 s old, the new leader waits as it does outside the lane. |

Logging the watches would have needed a new event, and a wait for the log before each offer.

**Cost.** A reader of a summary that the lane lacks, and an exact reader of a consulted table that is in the late lane, wait for their clock.

**Test.** `simulator/tests/promises/lanes/new_leaders.rs` has the first two, which fail without the fix. The third is by reading, and has no test of its own.
