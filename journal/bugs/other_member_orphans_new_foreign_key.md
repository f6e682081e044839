# Another member of a group orphaned a new foreign key

**How it showed.** One site made and filled a child table on a group's rows, while another member deleted parents. Both were acknowledged.

**Cause.** A site ran under the older schema until it adopted a change, even at later positions. A key that includes the owner asked nobody to keep its parents, though a group has other writers.

**Fix.** The catalog keys that a change writes are fenced at every site before it takes its position ([the design](../fencing-the-schema.md)). A new key writes the parent's entry too, so the other member's delete waits and then sees the key.

**Test.** `tests/defects/schema/other_member_orphans_new_foreign_key.py`.
In the simulator, the serial replay includes the catalog, and `reading_the_catalog_behind_a_fence_is_caught` shows that it fails without the fence.

**Cost.** DDL is refused while a site is away, writes that use the changed objects wait for it, and the protocol has new messages. See [the figures](../fencing-the-schema.md#what-it-costs).
