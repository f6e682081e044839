# A site that was handing over said that its request ids differed from its heir's

**How it showed.** Seed 13 with `--mixed`, on the day that those runs were added: `copies differ: table request ids`, at the switch of a handover. No copy was wrong.

**Cause.** Request ids are meant to be compared only among a site's members. But from the switch on, the site's own rows have another writer, the heir, and the walk
asked that too. The heir's copy of the ids is under no read rule, so it answered for a position that it did not have yet.

**Fix.** Such a site's request ids get a walk of their own, among its members (`Walk::all`). The first fix had left all of its own rows out of the comparison with the heir.
That came to the same, since from the switch on it holds nothing else.

**Test.** `sql_clients_are_told_the_truth_while_schema_placement_sites_and_disks_all_change` in `simulator/tests/seeds.rs` failed without it. Every seed is checked for false alarms.
See also `a_port_that_has_handed_over_still_compares_its_request_ids_among_its_members`, and the test after it, in `simulator/tests/promises/retirements.rs`.

**Cost.** None.
