# A retired port that reaches nobody goes on giving advisory locks (open)

**Who found it.** An independent reading of the manual's limits.

**How it shows.** A gives the locks, is retired as lost, and is started again while it reaches no survivor. Both it and its heir give lock 1. That ends [once it reaches any site](retired_port_believes_no_survivor.md).

**Cause.** The site that gives the locks needs no other site's word.

**Why it is open.** To A this is the same as an outage of its partner. A lease would end it, but then in a cluster of two the loss of either site would take every lock away, and refuse its holders' writes.
That trades a failure in an ordinary outage for one that takes a false `--lost`, so it was not built. The port's sales and logins have no fix at all, since one that is cut off must go on (P46).

**Test.** `tests/defects/takeover/retired_port_keeps_advisory_lock.py`, which is expected to fail.
