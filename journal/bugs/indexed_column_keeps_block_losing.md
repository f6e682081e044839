# A block that changed an indexed column of a hot row kept losing

**How it showed.** In about one of 30 seeds with `--mixed`, whose clients make indexes, a block lost three times with no fault (P21). No earlier seed had an index.

**Cause.** A retry's lease came with fences on the keys that its earlier try and its rehearsal had written. The key of an index's entry has the column's value, which
had changed since. So the COMMIT needed another fence from the eager peers, lost its lease while it waited, and then lost the row.

**Fix.** The lease of a block that has lost twice fences the owner's whole part of each index that it writes (`Transaction::leased_indexes`), in either lane.

**Test.** `the_third_try_of_a_block_wins_though_it_changes_an_indexed_column` in `simulator/tests/promises/hot_sessions.rs`.

**Cost.** During such a try, writing transactions at the eager peers that read that part of the index wait for the fence. The second try is not helped, and usually loses.
