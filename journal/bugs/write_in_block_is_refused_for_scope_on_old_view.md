# A write in a block gets `42501` from an old view

**Found by** an independent test of the core.

**How it showed.** A cut-off member was told that a row was not its to write, although its move to the group had been answered.

**Cause.** `Stop::NotOwned` ended the statement before its view could be confirmed.

**Fix.** The snapshot keeps which copies the stopped statement had read, and the leader confirms those first. `Stop::NotHeld` is left as it was: it was not seen to depend on the view.

**Cost.** In a cut, a block that reads another port's row in order to write it gets `55T01` or `55T02` in place of `42501`, as it does without BEGIN.

**Test.** `tests/defects/core/write_in_block_is_refused_for_scope_on_old_view.py`.
