# A dropped column took later writes with it

**How it showed.** A migration copied a column of a group's rows and dropped it. Another member went on inserting values into that column, at later positions, and they were lost.

**Cause.** A site ran under the older schema until it adopted a change, even at later positions. DROP COLUMN held the rows only where one site alone wrote them.

**Fix.** The catalog keys that a change writes are fenced at every site before it takes its position ([the design](../fencing-the-schema.md)). Each insert is now copied, or gets `42703`.

**Test.** `tests/defects/schema/dropped_column_loses_later_writes.py`.
In the simulator, the serial replay includes the catalog, and `reading_the_catalog_behind_a_fence_is_caught` shows that it fails without the fence.

**Cost.** DDL is refused while a site is away, writes that use the changed objects wait for it, and the protocol has new messages. See [the figures](../fencing-the-schema.md#what-it-costs).
