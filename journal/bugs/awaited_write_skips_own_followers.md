# An awaited write skips the followers of the port that owns the row

**Found by** the search for more of [the same bug in groups](awaited_write_skips_own_sites_node.md).

**How it showed.** Under `await_holders`, A's write had no WARNING, while a node of A that was cut off showed the old plan.

**Cause.** A site counted among the holders only for a group's rows.

**Fix.** It also counts if it has followers. Each tells in its heartbeat how far it shows the site's own rows. The `Sight` that they sent already would not do:
it goes by the slowest copy, so any lost port would have held the write for 2 s and brought a WARNING.

**Cost.** One optional field in the heartbeat, from format 11 on. Before that, [followers are not waited for](own_site_is_warned_of_before_upgrade.md). For 2 s after a follower is lost, such writes wait for it, and then they are warned of it.

**Test.** `tests/defects/core/awaited_write_skips_own_followers.py`.
