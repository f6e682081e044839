# An idle port's request ids were lost with its heir

**How it showed.** From reading, and then in the simulator. B handed over to A, which was lost at `switch`. The next heir got all of B's rows from B, but none of its request ids, so a repeat would have taken effect again.

**Cause.** Only users' rows could be [leftovers](site_lost_at_switch_takes_dropped_copies.md).

**Fix.** Where a retired site's rows are leftovers, its request ids are too (`after_losing`), and the heir is filled with both.

**Test.** `a_port_whose_heir_is_lost_at_the_switch_gives_its_request_ids_to_the_next_heir` in `crates/simulator/tests/promises/retirements.rs`.

**Cost.** None known. Once B has settled it has dropped its rows, and its ids go with the lost heir's own: an id must not vouch for a row that is gone.
