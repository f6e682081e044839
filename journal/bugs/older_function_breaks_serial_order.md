# An older function broke the serial order

**How it showed.** One transaction converted a table's unit and replaced the function that makes its rows. Calls at later positions still made rows in the old unit.

**Cause.** A site ran under the older schema until it adopted a change, even at later positions. Only the rows that the change had written were held.

**Fix.** The catalog keys that a change writes are fenced at every site before it takes its position ([the design](../fencing-the-schema.md)). A call reads the function's entry each time, also through a cached plan.

**Test.** `tests/defects/schema/older_function_breaks_serial_order.py`. The simulator's SQL clients and the replay test accept no older function any more.
In the simulator, the serial replay includes the catalog, and `reading_the_catalog_behind_a_fence_is_caught` shows that it fails without the fence.

**Cost.** DDL is refused while a site is away, writes that use the changed objects wait for it, and the protocol has new messages. See [the figures](../fencing-the-schema.md#what-it-costs).
