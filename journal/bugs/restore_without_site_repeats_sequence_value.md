# After a restore without a site, its sequence gave a value again

**Found by** an independent test of restores.

**How it showed.** The site had drawn two million values since its last save, and another site's restored row referred to them. It then gave one of them again.

**Cause.** `--accept` guessed how far the site had got, and skipped half of its block.

**Fix.** Nothing is guessed. As the new cluster's catalog is written, such a site gives up all its blocks, and gets what nobody has a claim to in the reserve (`Sequence::replace_blocks_of`). A folder from `backup --without` was always restored so. The skip is left only for [format 12](earlier_restore_is_accepted_without_skip.md).

**Siblings.** Values that an administrator drew there before the acceptance could be repeats too.

**Cost.** Later sites share an eighth of the reserve that there was. A sequence that is too small to have a reserve gives `2200H` at that site until it is widened, as before.

**Test.** `tests/defects/recovery/restore_without_site_repeats_sequence_value.py`, and `a_site_whose_blocks_are_replaced_gets_none_that_any_site_had`.
