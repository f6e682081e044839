# A sailing was booked after its closing had been answered

**How it showed.** An independent review tried a limit that the manual excused, with default settings and no fault.

**Cause.** Every write to a late table was answered at once. Only a transaction that wrote other tables, and not that one, waited in its place.

**Options.**

| option | why not, or why |
| --- | --- |
| Every reader of a late row waits for its clock | With one lane, each booking would wait for its site's lag. |
| Wait for changes to the lanes' summaries | A network with no backedge has one lane, and so no summaries. |
| **The assurance names the summaries whose changes wait** | Chosen. Any other read waits for the clock, so no guess bears on the answer (`leader/contacts/watches.rs`). |

**Three more gaps**, found by reading. Each has a planted mistake that its test catches.

- A second sell-out of a row changes no summary, and would have been answered before the first. A write now waits for the last change of its row.
- A new leader answered writes to late tables at once, although holders still had its predecessor's assurances. It now waits until they have its own, or those have ended.
  In the late lane that paused bookings for 391 ms, and failed `a_leaders_death_does_not_pause_bookings_for_the_lead`. So there it only takes over the summaries in the log, and that left [a gap of a round trip](late_lane_forgets_watches_at_failover.md):
  for a second sell-out, a table that has just become late, or a summary that only a holder has asked for.
- A reader that waited for its own clock missed the writes of a site whose clock was ahead. It now allows for the lead that pings measure.

**What is left.** That measure takes a link to be as fast both ways, is up to 3 s old, and lapses after 6 s of silence. Asking the writer for its position would need no clock,
at the price of a round trip for each exact reader, and a refusal whenever the writer is silent. It was [built later](exact_reader_misses_write_behind_fast_clock.md). `max_lag = 0` still goes by the clocks alone.

**Test.** The script of this name, and `simulator/tests/promises/replaced_plans/unawaited_rows.rs`. The simulator's check of replaced rows now also judges transactions that write the table that they read, or nothing.
It lets a reader of a summary lack a write that has the same summary, which it used to forbid if the reader wrote only other tables.

**Cost.** A sell-out, a closing or a new row in a watched table waits for its holders. An exact reader waits for its site's lag, or the next turn. After a change of leader,
writes outside the late lane wait for a round trip or two, or 1 s if a holder is away. Pings and assurances each have one more optional field. While the writer runs `d253b174`, nothing is watched,
so all readers of its late rows wait.
