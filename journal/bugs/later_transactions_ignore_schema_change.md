# Later transactions ignored a change of the schema

**How it showed.** A cut-off site called a replaced function and broke a new CHECK at positions after the change, even under `tidemark.after`, `tidemark.at` or `max_lag = 0`.

**Cause.** A site ran under the older schema until it adopted a change, even at later positions. Those settings bound only the position.

**Fix.** The catalog keys that a change writes are fenced at every site before it takes its position ([the design](../fencing-the-schema.md)). A site that has granted a fence reads from before it and reports the lag, so the settings cover the schema.

**Test.** `tests/defects/schema/later_transactions_ignore_schema_change.py`. `a_site_behind_a_fence_reads_from_before_it_however_long_that_lasts_and_says_so` covers the settings.
In the simulator, the serial replay includes the catalog, and `reading_the_catalog_behind_a_fence_is_caught` shows that it fails without the fence.

**Cost.** DDL is refused while a site is away, writes that use the changed objects wait for it, and the protocol has new messages. See [the figures](../fencing-the-schema.md#what-it-costs).
