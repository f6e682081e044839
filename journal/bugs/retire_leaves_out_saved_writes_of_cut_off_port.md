# `retire` leaves out the saved writes of a port that was cut off

Class: loss

**Found by:** a review of the manual's limits.

**How it showed:** B was cut off from its holder, made a sale, saved it and was lost. After `retire --backup URL` the heir lacked the sale.

**Cause:** whole copies open to writers as soon as they are gathered. So the backup is read only as far as they go, or a request id would vouch for a row that a copy lacks.

**Open.** No fix has been tried. The copies would have to stay closed until they have the backup's later versions.

**Test:** `retire_leaves_out_saved_writes_of_cut_off_port.py`, an expected failure.
