# A site on old disks served before it had heard its holders

**Who found it.** An independent reading of the manual's limits.

**How it showed.** A site of one node came back on an older disk, and showed a sold slot as free until its holder's first answer stopped it. Our first script tried to sell the slot again instead, and on that cluster got no write acknowledged in time.

**Cause.** A restarted site served at once, and looked at its holders' progress when it came.

**Fix.** A leader that has not been admitted itself admits no member until each holder has answered or is silent (`leader/streams/canvass.rs`). A restarted node serves only once it is admitted,
so that one gate holds reads and writes. A node that has stayed up is never held, so a failover does not wait.

**Cost.** A site that restarts as a whole serves a round trip later, after the connections have been made. With a holder out of reach, it waits 0.9 s and five round trips.
It then serves reads, and [writes go on waiting](../whole-restarts.md).

**Test.** `tests/defects/disks/rolled_back_site_serves_before_asking.py`.
