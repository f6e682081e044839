# A new foreign key had orphans

**How it showed.** With no fault, a validated foreign key ended up with orphans. Its own site deleted parents while the change was being decided.

**Cause.** A site ran under the older schema until it adopted a change, even at later positions. Only the parents of other owners were protected meanwhile.

**Fix.** The catalog keys that a change writes are fenced at every site before it takes its position ([the design](../fencing-the-schema.md)). A new key writes the parent's entry too, so a delete waits and then sees the key.

**Test.** `tests/defects/schema/new_foreign_key_has_orphans.py`.
In the simulator, the serial replay includes the catalog, and `reading_the_catalog_behind_a_fence_is_caught` shows that it fails without the fence.

**Cost.** DDL is refused while a site is away, writes that use the changed objects wait for it, and the protocol has new messages. See [the figures](../fencing-the-schema.md#what-it-costs).
