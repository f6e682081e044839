# `FOR UPDATE` of a counter asked the leader each time

**Seen.** On two sites, `bench --style locking --counters` had a median of 5.4 ms where `orm --counters` had 3.2.

**Cause.** A statement that can only lock rows counts as having changed nothing if it has noted no row for the queues. Such a statement is confirmed by the leader, and its block then runs again.
A row whose counter is shown is never noted, since nobody queues for it. So finding the row looked like finding none.

**Fix.** The answer says that such a row was found. A `FOR UPDATE` that finds none is confirmed as before. With both builds running at once, the median fell from 5.95 to 4.02 ms, and the nodes took 11% less CPU.

**Test.** `for_update_asks_the_leader_only_if_it_finds_no_row`, among the simulator's promises.
