# A large value in many indexes took more than the node's memory

**How it showed.** An ordinary UPDATE gave one value of 25 MB to nine columns that had 30 indexes between them. A node with 1 GiB grew to 1.6 GB before the statement got `54000`. Six at once, with 12 indexes, took 2.4 GB.

**Cause.** All of a row's index entries are made before any is refused as too long. Their time was accounted for, but not their memory.

**Fix.** If they will come to over 1 MiB, they first count toward the statement's 256 MiB, and memory is reserved for them. A restore [needs another way](row_too_long_for_many_indexes_is_not_restored.md).

**Test.** `tests/defects/memory/long_index_entries_exhaust_memory.py`.

**Cost.** Such a statement may wait for memory, or get `53200`, before it is told that an entry is too long.
