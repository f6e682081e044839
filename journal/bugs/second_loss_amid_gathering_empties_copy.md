# A second loss during a gathering can take rows that a survivor had (open)

**How it showed.** Seed 213 of `two_sites_can_be_retired_whenever_they_are_lost`. A surviving member of a group lost all its own acknowledged writes to it.

**Cause.** A gathering empties the copies that are behind, and then fills them from the furthest. If that one's site is lost in between, nothing is left.
The window was there before, when a second loss could not be retired at all. It lasts as long as the fill.

**What was done.** A survivor whose fill had ended is preferred. If there is none, `retire` says that the copy may have been emptied, and the rows wait for `--accept`.
Reading for this found a second way, which is closed: among copies that were equally far in the first site's stream, the second site's stream could choose one that had been emptied.

**The cure** is to fill over the old copy, and at the end remove the rows that the fill did not bring. Until then, take a backup with `--without` before retiring a port
if another is in doubt, or export the rows.

**Test.** `tests/defects/placement/second_loss_amid_gathering_empties_copy.py`, expected to fail.
