# A leader in cycles sent its marks late, and its lead did not allow for that

**How it showed.** Two of the simulator's seeds under `"carry"` never came to rest. With cycles of 20 ms and a phase of 36, their standing fences trailed the time.

**Cause.** A mark that is due waits for the next cycle. And a leader measures its log at its polls, so a sync that ends within a cycle seemed to take no time.

**Fix.** `MarkDelay` counts two cycles as part of the log's delay. A site whose links leave its lead enough to spare promises no further ahead for that.

**Test.** `standing_fences_keep_ahead_of_the_time_over_short_links`. The fences trailed by up to 28 ms there, and now never do.
