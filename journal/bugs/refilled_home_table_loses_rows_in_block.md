# A block lost rows of a home table that was refilled

**How it showed.** A read-only block was open while a lost port was retired. It stopped seeing some rows of that port's home table, and committed.

**Cause.** The refill was noted under the layout `HOME`, and reads looked only under the table's own layout and `PRIVATE`.

**Fix.** `NewCopies::is_newer_than` also looks under the layout that the table is placed like. The block gets `40001`.

**Test.** `tests/defects/placement/refilled_home_table_loses_rows_in_block.py`.

**Cost.** None known.
