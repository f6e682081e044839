# A primary key repeated across owners

**How it showed.** With the owner outside the key, two rows got one id after `RESTART WITH 2`, `setval`, a change of the table's
kind, or with a `real` key.

**Cause.** Such ids differ only because of their sequence, and the guards of that missed these ways.

**Fix.** `setval` and RESTART may not move that sequence back. A table that becomes of this kind may have no id that any site has
yet to draw. The key's type may not round, and `USING` may not compute new ids. A table that was rewritten in the same transaction
no longer counts as empty.

**Test.** `nothing_makes_a_sequence_repeat_an_id_that_rests_on_it` in `crates/sql/tests/engine/ownership.rs`.

**Cost.** Those statements get `0A000` unless `tidemark.accepts_ids` is on. A `setval` that moves back reads all tables'
definitions.
