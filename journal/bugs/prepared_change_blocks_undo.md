# With two sites, DDL could keep a change of placement from being undone

**How it showed.** One site had prepared a change of the schema when the other was lost during an `apply`. The undo was never adopted, and `retire` asks for the undo first.

**Cause.** A site adopted no step but a removal while it had a prepared change. That change has no majority until the lost site has been removed.

**Fix.** An undo, a refusal of the switch and a fall back go ahead too. Like a removal, they give nobody new rows to read. A refusal replaces a switch that is still waiting.

**Test.** `a_prepared_change_of_the_schema_keeps_no_site_from_undoing_a_change_and_retiring_its_coordinator` in `crates/simulator/tests/promises/retirements.rs`.

**Cost.** None known.
