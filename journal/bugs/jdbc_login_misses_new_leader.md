# A JDBC login misses the new leader

Class: outage

**Found by:** an independent trial of real TCP over shaped lines, and of stock drivers.

**How it showed:** with `tidemark.prefer_leader`, logins failed for up to 10 s after the lead had moved.

**Cause:** the driver takes any refused login for a dead host, and leaves it out for `hostRecheckSeconds`.

**Fix:** a node that has taken a JDBC login as the leader takes them for 11 s more, whoever leads (`front/src/redirection.rs`). The driver has then left out
only the hosts that refused it on its way there. At first only the manual's URL was changed, to set that time to 0.

**What no server can mend:** if the leader dies, the driver asks only the dead host, and one login fails. Never refusing JDBC would avoid that, but would take the
leader from all who follow the manual. Other drivers are still sent on at once, since they would stay at the former leader for as long as their connections last.

**Test:** `tests/defects/lines/jdbc_login_misses_new_leader.py`, with the manual's URL and without that option.
