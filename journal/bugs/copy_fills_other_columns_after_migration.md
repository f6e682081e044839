# A COPY put its fields into other columns if a migration came while it was being sent

**Found by.** An independent test of clients and drivers.

**How it showed.** Origin and destination were swapped in silence, even under `HEADER MATCH`.

**Cause.** Its call had only its text and its types, and was compiled anew once all the data had come. A replaced column had moved to the end, and left the same list of types.

**Fix.** The call also has the names that it was to fill, and gets `42804` if they differ, as it does for other types. They are left out of a request's fingerprint, so a repeat across a migration or an upgrade is still known.

**Cost.** A leader that runs d35c3701 does not check them.

**Test.** `tests/defects/sessions/copy_fills_other_columns_after_migration.py`.
