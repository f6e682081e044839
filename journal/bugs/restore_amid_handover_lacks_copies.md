# A restore to between a handover and the removal lacks copies

Class: availability

**Found by:** `tests/promises/saved_positions.py`.

**How it showed:** at one position, the heir could not read the retired port's rows (`55T03`). The restored cluster had that port in service, with its rows.

**Cause:** by its effects, the saved cluster file lists an idle site like any other, beside the copies of after the handover. The first guess, that an idle site's empty base hid its rows, was wrong.

**Fix:** the saved file has an idle site as retired. Its own backup is still read, and its heir gets the rows.

**Cost:** none. Files that were saved earlier stay as they are.

**Test:** `restore_amid_handover_lacks_copies.py`.
