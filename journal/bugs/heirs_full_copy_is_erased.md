# `retire` erased the heir's only full copy

**How it showed.** A port died after its heir had been sent all its rows. Retiring it as lost cleared that copy, and said that no site had one.

**Cause.** The holders of a lost site's rows came from the placement before the handover, in which the heir was none.

**Fix.** When the removal is adopted, the heir records that its fill was done (`Frontier::keep_inheritance`), and says so in its `StreamEnd`. Agreeing on the ends makes it a holder of all that it inherits. A fill can be ahead of the stream, and so hold part of a transaction: such a copy is kept too, but counts as incomplete and needs `--accept`. `apply` refuses to undo a handover while the port is away, since that would drop the same copy.

**Test.** `an_heir_that_has_been_filled_keeps_the_rows_of_a_site_that_is_then_lost` and `an_heirs_copy_that_is_ahead_of_the_stream_is_not_called_whole` in `crates/simulator/tests/promises/retirements.rs`.

**Cost.** New fields in the site's state and in `StreamEnd`. The rows of a fill that had not ended are still dropped; `retire` names them as lost, and `--backup` can replace them. A copy that an unfinished `apply` has filled is not kept in this way: undoing that change drops it, and says so if its source is away.
