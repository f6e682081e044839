# A second loss during a gathering took rows that a survivor had

**How it showed.** Seed 213 of `two_sites_can_be_retired_whenever_they_are_lost`. A surviving member of a group lost all its own acknowledged writes to it.

**Cause.** A gathering emptied the copies that were behind, and then filled them from the furthest. If that one's site was lost in between, nothing was left.

**Fix.** [A copy is brought forward, or stays until its replacement has come whole](../gathering.md).

**Test.** `tests/defects/placement/second_loss_amid_gathering_empties_copy.py`, and `promises/gatherings.rs` with two planted mistakes.

**Cost.** A copy that has to be replaced is written twice, and needs room for both until then.
