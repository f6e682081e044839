# Each updates moved row twice

**Found by** an independent test of the tools.

**How it showed.** `tidemark each` applies one UPDATE twice to a row that it moves from a port to a group.

**Cause.** A part's share narrowed the rows that it read, and not the owners that it gave them.

**Fix.** A part that would move a row out of its share gets `0A000`.

**Cost.** Such a move needs a plain UPDATE. The other sites kept their parts, so [a check of the plan](each_calls_function_for_other_sites_rows.md) replaced this one.

**Test.** `tests/defects/tools/each_updates_moved_row_twice.py`.
