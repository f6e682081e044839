# A wide last write stops `retire`

Class: loss

**Found by:** an independent test of the operator's tools.

**How it showed:** one row of 34 MB among the last writes failed every run with `54000`, so the others were lost too.

**Cause:** the stored row went as one `bytea`, which may have 32 MiB.

**Fix:** a long row goes in three parameters. They are binary, since in hexadecimal or base 64 the widest row is more than a transaction may send.

**Cost:** none.

**Test:** `wide_last_write_stops_retire.py`, with a row of 64 MB.
