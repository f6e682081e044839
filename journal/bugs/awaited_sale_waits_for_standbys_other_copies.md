# `await_standby` waited for the standby's slowest copy of any port

**Who found it.** An independent test of the core.

**How it showed.** The standby was 20 ms away, and also held rows of a port that was 1,850 ms late. The median sale took 2 s, and 11 of 60 got `40003`.

**Cause.** The write waited until every read at the standby could see it.

**Fix.** From format 11 a ping also says how far the writer's stream is stored. The write is answered once the standby shows it, or has stored 200 ms beyond it.
The first version answered as soon as it was stored. But three tests read at the standby straight after the answer, and users' programs may too.

**Cost.** A few bytes in each ping. The answers that are waiting when a leader changes still go by what the standby shows.

**Test.** `tests/defects/takeover/awaited_sale_waits_for_standbys_other_copies.py`.
