# An awaited write that also changed the schema was not seen at a holder's follower

**How it showed.** In the simulator, such a transaction was answered with no WARNING while a holder's follower still showed the old row. That broke P26.

**Cause.** It waited only as a change of the schema does, until each site's leader had the change in force.

**Fix.** It also waits for the holders of its awaited rows as any awaited write does, and names those that have a straggler (`Commit::of_rows` in `core/src/leader/commit/spreading.rs`). So does its repeat under a request id.

**Test.** `an_awaited_write_that_changes_the_schema_too_waits_for_a_holders_follower_or_names_the_holder` in `crates/simulator/tests/promises/slow_copies.rs`.

**Cost.** Such a transaction waits for the holders' slowest node, for at most 2 s. So does the repeat of any change of the schema, at a site that writes an awaited table.
