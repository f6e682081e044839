# A new site served before it had the schema

**How it showed.** A port that `apply` was adding was cut off while the schema changed. It then served under the old one, and acknowledged rows that broke a CHECK or vanished.

**Cause.** Only rows brought a site the schema. Nothing kept a joining site from `settled` while it lacked changes, and it was not asked about new ones.

**Fix.** A joining site is among those that must [grant a fence](../fencing-the-schema.md), so DDL is refused while it is away. For the changes from before the others knew of it, each site reports the last that it has, and the coordinator stays at `fill` until the new site has them all.

**Test.** `tests/defects/schema/new_site_serves_under_old_schema.py`. `a_new_site_has_every_change_of_the_schema_before_it_serves` withholds every change of the schema from a joining site, and fails if that site is not fenced.
In the simulator, the serial replay includes the catalog, and `reading_the_catalog_behind_a_fence_is_caught` shows that it fails without the fence.

**Cost.** DDL is refused while a site is away, writes that use the changed objects wait for it, and the protocol has new messages. See [the figures](../fencing-the-schema.md#what-it-costs).
