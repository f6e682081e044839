# Stable ids, and ranks only in positions

**The problem.** A site was known by its rank in the planner's order, and an owner or a table by its index among the
sorted names. The last two begin every key. So a new port called `AAAAA` would have renamed every stored row, and a new
order would have swapped the sites in every inbox, feed and outbox. No placement could ever change without a restore.

**What a position holds.** Commits in one tick are ordered by site, and a tide relies on that being the planner's order,
so a position cannot use an id. It keeps a `Rank`, which is its own type. `Placement::committer` turns a whole position
into a site, so that it can look at the tick once ranks change. Everything else has a `SiteId`, which has lost its
`index` method: each table that went by rank stopped compiling until it asked the placement.

**Options for the ids.**

- *Names in keys.* No table of ids is needed, but a fragment's prefix would no longer be 8 bytes, which the store's
  filters and every lookup of a holding rely on.
- *A hash of the name.* In 16 bits, 300 owners collide about half of the time.
- *Numbers that are given out once and recorded.* Chosen. `up` and `deploy` write them into the cluster file that the
  nodes read, each node keeps them in its identity file, and the handshake's digest covers them. A name that leaves
  keeps its entry, so that its number is not reused. Sites and groups share one series, so a site has one number.

A new cluster numbers its names alphabetically, because the order of the file must not matter. Its site ids therefore
differ from its ranks from the start, and the tests on real nodes exercise that.

**SQL's order.** Keys of different owners no longer sort as their names do. A scan already worked out a list of ranges,
none of which spans two owners, so it now sorts that list by owner name. A read by whole key does not go that way.

**Finding confusions.** Ids still implement `Ord`, since they are the keys of maps, so the compiler cannot object to
`writer > site`. Those comparisons were found by searching. As a net for the next one, every random cluster in the
simulator draws shuffled ids with gaps, and the SQL engine's tests use ids that follow neither the names nor the order.
The planner chooses routes by rank, so ids cannot sway a plan.

**For changing a placement online.** The placement has a number, which the handshake, the identity file and the site's stored
state carry. [`apply` raises it](changing-placement.md).

**A mistake.** A node refused an old data folder and left it alone, as its test showed. But on a real folder from
6632af8, `up` had by then rewritten the resolved cluster file with `[ids]`, which the old release cannot read. The
advice to take a backup with that release could not have been followed. `up` and `deploy` now refuse first.
