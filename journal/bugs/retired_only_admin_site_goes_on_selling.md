# The only admin site goes on selling after its retirement

**Found by** an independent test of takeovers. The port turned up, reached both survivors, and sold a slot that the heir had sold.

**Cause.** It believed its removal only from an admin site of its own plan, which named no survivor.

**Fix.** A site that is the only admin site also believes more than half of the cluster's sites (`Directory::believes_removal`). One captured site is never that.

**Cost.** Whoever has captured nodes at most sites can make the only admin site's nodes exit. Their data is left alone.

**What that left.** It went on selling while it reached no more than half, and so always in a cluster of two. So does a port that was lost together with another admin site, if none of the old ones is left.
[The operator's signature on the removal](retired_port_believes_no_survivor.md) has since made one survivor enough.

**Test.** `tests/defects/takeover/retired_only_admin_site_goes_on_selling.py`.
