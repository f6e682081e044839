# A `retire` that is cut short leaves the heir's standby unfilled

**Cause.** The cluster went from the sealing to the gathering by itself, and whole rows are open to writers from then on. The acceptance and the stocking of the heir's standby were left to the command.
If that had ended, the heir sold as if all were done, and the inherited rows had no second copy.

**Fix.** The driver goes on to the acceptance if no row is incomplete, and from any acceptance to the stocking (`Retirement::under_way`).
An acceptance that opens incomplete rows still needs the operator. One that brings the heir copies needs the planner for a new order, so the command plans for it from the start
if the heir is the standby. With any other heir it still needs the command.

**Test.** `the_heirs_standby_is_filled_although_the_operator_asks_for_nothing_more` in `promises/gatherings.rs`, and `a_takeover_ends_although_its_command_is_cut_short` in `tidemark/tests/standby.rs`.
