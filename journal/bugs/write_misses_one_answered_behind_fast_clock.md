# Behind a fast clock, a write that goes on without a port misses one that it has answered

**Found by** reading. It had been called unfixable.

**How it showed.** On an eager copy, or under `"carry"`, a transaction whose writer was out of reach waited only until its own clock had reached the time at which it came.
A writer whose clock was ahead, by more than pings had shown, could have answered a write above that.

**Fix.** An eager copy is read without its writer only if the row has no fence, and above the writer's newest update. A vouch is a lease, which the owner waits out
before it gives up on a holder. [The journal](../freshness-as-a-rule.md#what-replaced-the-clocks) has the reasons.

**Cost.** A block whose write fails or changes nothing tells only which tables it has read. Beside a lost port it now gets `55T02` if any row of such a table is fenced or in doubt.

**Test.** `no_reader_of_an_eager_copy_misses_a_write_of_a_site_whose_clock_is_ahead` and `no_holder_goes_by_a_vouch_after_a_port_whose_clock_is_ahead_has_answered_a_change`.
Each misses a write when the old behaviour is planted as a mistake. Neither was run on `9dc97aed` itself.
