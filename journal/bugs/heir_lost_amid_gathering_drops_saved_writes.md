# An heir that is lost amid the gathering drops saved writes

Class: loss

**Found by:** an independent test of the operator's tools.

**How it showed:** C was lost while it was being filled with B's rows. `retire C --backup URL` left out what B had saved beyond its copy.

**Cause:** the command looked for sealed sites only in the placement that the gathering was to lead to, and so did not read B's backup. The first guess was that the heir counted as a second lost writer.

**Fix:** it also looks in the placement in force.

**Cost:** none.

**Test:** `tests/defects/backups/heir_lost_amid_gathering_drops_saved_writes.py`.
