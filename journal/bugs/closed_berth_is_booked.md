# A berth was booked after its closing had been acknowledged

**How it showed.** With default settings and no fault, A closed a berth and was answered, and B then booked it: 20 times in 20. Under `bench`,
24% of the bookings on `acyclic` used a replaced plan, and 2 to 4% on `dense` with the `wide` or `mixed` style.

**Cause.** A holder's clock trails the writer's, so its booking came earlier in the serial order. Only `await_holders` prevented that. It was
empty by default, and it gave up on a silent holder while that holder was still booking.

**Fix.** A write that other sites' writers may read is answered once they cannot miss it. The tables that bookings write are exempt.
[The decision](../waiting-for-holders.md) has the design.

**Test.** `simulator/tests/promises/replaced_plans.rs`, `tidemark/tests/sessions/replaced_plans.rs`, and `simulator/src/check/replaced_rows.rs`,
which judges every simulated run without SQL.

**Cost.** On the script's 100 ms link, a closing takes 198 ms instead of 5, and a booking still takes 4.
