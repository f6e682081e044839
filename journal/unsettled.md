# Seen or suspected, and not yet settled

The reviews of the fixes since `a4fe59d` left these. None has a script yet. The open bugs that have one are in the [README](../README.md#known-issues).

**Seen on real processes**

- With two founding sites, one of them lost just after a third site has joined, changes of roles get `55T01` until `retire`. P129 promises that a majority is enough.
- A pipeline with a cursor that is repeated under its request id gets `55T05`, and not its first answer. That may break P74.
- If a second site is lost before the first one's rows are gathered, the sealed rows cannot be read until it returns. `backup --without` still saves the survivors' rows.
- In one of about 45 runs of `a_frozen_site_that_was_retired_as_lost_stops_when_it_wakes`, the node ended by a signal. 150 more runs passed. The test now prints the signal.

**From reading**

- A site is lost at a change's `switch`: an idle port's request ids are not kept, and a new holder's copy wins over a dropped one that has later writes.
- A change of the schema that is decided just as a removal begins may let a survivor switch, which then cannot follow the removal.
- If the only site that may have switched is lost while a joining site is down, the removal waits for the joining one.
- `retire` replaces a copy that ends in a shorter fork, but does not report that fork's updates as lost.
- A step of an index's builder that crashed the leader would be sent again after each start. No such step is known.

**Checks that still do not look**

- The simulator's SQL clients never meet new copies or a retirement, and make their first schema with no faults.
- Three tests in `hot_rows.rs` repeat a round until one passes.
