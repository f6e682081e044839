# A site that was lost just after another's handover left no way out

**How it showed.** Found by reading. Between the `switch` of B's handover and B's removal, the heir or any third site is lost. `retire B` needs that site, `retire` of that site saw an unfinished change, and `apply` saw an unfinished retirement. If `retire B` had been cut short, this window had no end.

**Cause.** `retire` worked from the folder's file, which lists B as an ordinary site until its removal. It also needed every other site to serve, which neither an idle nor a joining one does.

**Fix.** `retire` takes other retirements from the plan in force. The idle site takes part in the lost one's, and the command then says to remove it. Idle and joining sites are asked for their stream ends, and are not chosen to coordinate.

**Test.** The four tests of a way out in `crates/tidemark/tests/interruptions.rs`.

**Cost.** None known. An heir that is lost at `switch` takes with it the rows that only it was to hold, though the idle site has yet to drop them. `retire` names them as lost beforehand.
