# A site booked against rows that TRUNCATE had removed

**How it showed.** With two lanes, another site went on finding room in a table after a committed TRUNCATE or rewrite, at later positions.

**Cause.** Those statements give the table new storage and write no row of the old, so no summary seemed to change and no fence was asked for. The holder read the old storage under the older schema.

**Fix.** The catalog keys that a change writes are fenced at every site before it takes its position ([the design](../fencing-the-schema.md)). The booking reads the table's entry before its summary, and so waits. The fence starts above both lanes of every site.

**Test.** `tests/defects/schema/truncate_passes_summary_unfenced.py`.
In the simulator, the serial replay includes the catalog, and `reading_the_catalog_behind_a_fence_is_caught` shows that it fails without the fence.

**Cost.** DDL is refused while a site is away, writes that use the changed objects wait for it, and the protocol has new messages. See [the figures](../fencing-the-schema.md#what-it-costs).
