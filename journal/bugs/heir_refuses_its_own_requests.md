# A standby refuses its own requests while its port hands over to it

**Fixed.**

**How it showed.** In `tests/promises/carried.py --standby`, during `retire B --heir A`, A's own bookings with a request id got
`55T03: site A holds no copy of B's rows of request ids that this transaction may use`, for 1.3 s. With no fault at all, 313 of 1,590 writes did. Clients do not retry that code.
Nothing is lost, and no run without `[standby]` showed it.

**Cause.** The heir began to look ids up among the port's while its copy of those was still the standby's report copy, which no write may read.

**Fix.** It reads only the ids that are its own by then.

**Test.** `tests/defects/placement/heir_refuses_its_own_requests.py`.
