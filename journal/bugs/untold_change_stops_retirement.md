# A change that no survivor had heard of stopped a retirement

**How it showed.** `lost_port.rs` failed once: B, the only admin site, was killed within 75 ms of beginning a change. `retire` said to undo the change, and after that it still said so.

**Cause.** The operator's folder knew of the change, and no survivor did. So undoing it began a new change, to the placement in force. That waited for B at `announce`, and no file could undo it.

**Fix.** A retirement replaces an unfinished change that moves nothing. A first try compared the whole plans, and failed: survivors that restart with the folder's file borrow its routes and times.

**Test.** Two cases in `crates/tidemark/tests/lost_port.rs` cut B off before it begins.
