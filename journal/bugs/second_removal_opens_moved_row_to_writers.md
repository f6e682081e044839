# A second site's removal let writers use a row that was there twice

**How it showed.** A row had moved from D to a group, and came back under D from a backup. C was lost before that was accepted. `retire C --accept` named the row and said that nothing was accepted,
but an ordinary UPDATE of D's rows succeeded, on both of them. That breaks P82 and P121.

**Cause.** A placement has room for one loss, and C's replaced D's.

**Fix.** The new loss lists what the earlier ones had left unaccepted (`Loss::earlier`). Those rows stay closed to writers until it is accepted, and `retire` compares the ids of just those before that.

**Test.** `tests/defects/placement/second_removal_opens_moved_row_to_writers.py`.

**Cost.** The first site's incomplete rows stay closed until the second retirement ends. A loss has one more field, which is empty when an older one is read.
