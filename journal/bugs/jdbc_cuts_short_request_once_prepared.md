# JDBC cuts a short request once it has prepared it

**Found by** an independent test of the clients.

**How it showed.** Under autocommit, a request of three statements was safe to repeat five times. From then on a repeat booked twice.

**Cause.** The driver has a text described at its fifth execution, if a parameter has no type. It then sends a Sync before each statement that returns a column of no fixed size.

**Fix.** JDBC is told a size for every column. [The options](../cut-requests.md).

**Test.** `tests/defects/sessions/jdbc_cuts_short_request_once_prepared.py`.
