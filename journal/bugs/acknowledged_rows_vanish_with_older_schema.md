# Acknowledged rows vanished with a table that had already been replaced

**How it showed.** One site ran `DROP TABLE t; CREATE TABLE t`. Inserts that another site acknowledged at later positions were in neither table. A slow link was enough, and a cut lost all of them until the heal.

**Cause.** A site ran under the older schema until it adopted a change, even at later positions. So it wrote to the dropped table's storage.

**Fix.** The catalog keys that a change writes are fenced at every site before it takes its position ([the design](../fencing-the-schema.md)). An insert is now before the drop, or goes into the new table. During a cut the DDL is refused.

**Test.** `tests/defects/schema/acknowledged_rows_vanish_with_older_schema.py`. `a_cut_at_any_moment_of_a_change_holds_only_its_table_and_only_at_the_site_that_is_cut_off` covers the cuts.
In the simulator, the serial replay includes the catalog, and `reading_the_catalog_behind_a_fence_is_caught` shows that it fails without the fence.

**Cost.** DDL is refused while a site is away, writes that use the changed objects wait for it, and the protocol has new messages. See [the figures](../fencing-the-schema.md#what-it-costs).
