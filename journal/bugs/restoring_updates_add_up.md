# Several UPDATEs under `tidemark.restoring` together took more than the node's memory

**How it showed.** Six administrators' connections set `tidemark.restoring`, and each gave one value of 25 MB to nine columns of a table that was marked as having wide rows. A node with 1 GiB grew to 1.7 GB before they got `54000`.

**Cause.** [The earlier fix](restoring_update_exhausts_memory.md) bounded such a row at 256 MiB. Below that it was encoded, and no memory had been reserved for it.

**Fix.** Only COPY, which is how a restore sends rows, may write a row that is wider than a client's. It reserves memory for what it is sent. Any other statement is refused before its row is encoded.

**Test.** `tests/defects/memory/restoring_updates_add_up.py`.

**Cost.** None for a restore. The setting no longer lets an INSERT or UPDATE write a wide row.
