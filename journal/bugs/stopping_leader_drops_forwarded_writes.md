# A leader that stopped gracefully dropped forwarded writes

**Found by** an independent test of bookings.

**How it showed.** Their clients got `40003` after 2 s, at each rolling restart of an owner.

**Cause.** The host alone keeps such a request, and a node that stops waited only for its own connections.

**Fix.** After it has handed over, it waits until those requests are answered and none has come for 0.5 s, or for 3 s at most.

**Siblings.** Writes that were sent before their site had heard of the next leader are covered by the quiet time.

**Cost.** A node that has ever hosted a write takes 0.5 s longer to stop.

**Test.** The script of this name.
