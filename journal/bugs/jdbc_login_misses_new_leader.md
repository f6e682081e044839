# A JDBC login misses the new leader

Class: outage

**Found by:** an independent trial of real TCP over shaped lines, and of stock drivers.

**How it showed:** with `tidemark.prefer_leader`, logins failed for up to 10 s after the lead had moved.

**Cause:** the driver takes any refused login for a dead host, and leaves it out for `hostRecheckSeconds`.

**Fix:** the manual's URL for JDBC sets that to 0. The server is unchanged, so a URL without it fails as before.

**Test:** `tests/defects/lines/jdbc_login_misses_new_leader.py`, which takes its URL from the manual.
