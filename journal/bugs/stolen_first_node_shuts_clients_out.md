# After a rotation, a stolen node kept clients from their whole site

**How it showed.** `tests/promises/operators_day.py` followed the manual with SGSIN-1 stolen and still running. After the last step no connection string worked. The earlier test had taken that node out of the string by itself.

**Cause.** libpq tries no further host after a certificate that it does not trust. Before that step, it sent every new connection to the thief.

**Fix.** `deploy --rotate --without NODE` puts that node last in the strings that it writes. It does not leave it out, since the node may only be away.

**Test.** `tests/promises/operators_day.py`.
