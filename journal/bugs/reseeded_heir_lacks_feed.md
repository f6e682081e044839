# An heir that is reseeded during a handover lacks the earlier feed (open)

**How it shows.** `tests/promises/large_writes.py` ran with nodes that keep 1 MiB of stream. The heir's whole site was killed twice while a live port handed over.
Afterwards the port's feed got `55T04` at the heir, up to a change from that time. A live handover promises the heir the port's feeds (P30, P120).
No row is lost, and the gap is not silent. By default the heir must fall a gibibyte of stream behind after its fill, which is also the size limit of the port's feeds.

**Cause.** The fill sends the feeds once. A reseed after that drops the holder's feed of each table that changed meanwhile, as for any holder (X18).
Nothing asks for the feeds again, and the port drops its own at `settled`. [The earlier fix](handover_drops_change_feed.md) noted this, and left it. X18 does not excuse it, since the port is alive and still has them.

**Fix.** None was tried, for lack of time, and one is possible. The heir should not be ready to switch until it has been sent the feeds after its last reseed.
Today a fill is over for good once its last chunk is in, and is sent only in the `fill` stage, so that changes the protocol of a change of placement.
Until then, a consumer that gets `55T04` reads the table afresh, or goes on at another holder that has the feed.

**Test.** `tests/defects/placement/reseeded_heir_lacks_feed.py`, which is expected to fail. It passes by luck if the heir is killed before its fill is over.
`large_writes` was not changed, and fails whenever it meets this.
