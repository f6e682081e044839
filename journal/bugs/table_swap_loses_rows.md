# Swapping a table for its copy lost rows

**How it showed.** With no fault, a migration that copied a home table and renamed the copy into its place lost the inserts that the same site acknowledged meanwhile.

**Cause.** Catalog reads never waited, even at the site that had the change prepared. For the round trip that deciding took, it wrote to the table that had just been copied.

**Fix.** The catalog keys that a change writes are fenced at every site before it takes its position ([the design](../fencing-the-schema.md)). That includes the change's own site.

**Test.** `tests/defects/schema/table_swap_loses_rows.py`.
In the simulator, the serial replay includes the catalog, and `reading_the_catalog_behind_a_fence_is_caught` shows that it fails without the fence.

**Cost.** DDL is refused while a site is away, writes that use the changed objects wait for it, and the protocol has new messages. See [the figures](../fencing-the-schema.md#what-it-costs).
