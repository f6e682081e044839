# Every change of the schema stayed in memory for good

**How it showed.** 2,500 TRUNCATEs of one wide, empty table took a node with a budget of 128 MiB to several times that, also after
a restart.

**Cause.** `Frontier::schema` kept every version of every catalog row, and `SchemaState::log` every change whole. A start read
both back.

**Fix.** Versions that no read can see are dropped from memory at each garbage collection, by the same horizon and pins as other
rows, and are skipped at a start. Only the last few changes are kept whole. The others are read from the store when a site needs
them. The script's node now has 64 MiB after the TRUNCATEs, and 77 MiB after a restart.

**Test.** `tests/defects/schema/schema_history_fills_memory.py`. The simulator's seeds bring sites up to date from the store.

**Cost.** A few hundred bytes still stay in memory for each change, for its position and the ids that it dropped. The store keeps
all changes and versions, and a start reads through them.
