# An open block that writes 100,000 rows in many small statements can be refused

**How it showed.** With eight indexes, 1,000 INSERTs of 100 rows each, whose client waits for each answer, are refused before the
last. The block has no effect.

**Cause.** An open block keeps about 275 bytes for each row and index entry, within its role's memory for clients: 160 MiB on the
default budget, which is about 600,000.

**Fix.** None: it is open. Dropping the writes between statements (`promised_rows_refused_in_open_block`) was tried, and helps
only a few large statements, since each then replays all before it. A cure needs writes that spill to disk, or a smaller form of
them. Send the rows in one statement, by COPY, or in one pipeline with their COMMIT.

**Test.** `tests/defects/sessions/many_statements_outgrow_open_block.py`, which is expected to fail.

**Cost.** None.
