# Many large COPYs at once took a node past its memory budget

**How it showed.** Forty roles each sent one row of four arrays, 8 MB of text. A node with a budget of 256 MiB reached 650 to 700 MiB (P64). It went on serving.

**Cause.** Two things were not counted.

- A waiting COPY was held twice: by its session, and in the encoded program that the leader had. Only the first was counted, so the clients' pool of 180 MiB stood for 360.
- A row that was too large was found out only after the field that passed the limit had been converted. It then took about 130 MiB, where 80 had been reserved.

**Fix.** A session now keeps a COPY's data as a part of the encoded program (`Program::encode_and_share`). That alone brought the peak to 537 MiB. And the pass that works out
[the room for a COPY](copy_row_is_read_before_it_is_reserved.md) counts the elements of arrays, and refuses a row that cannot fit before anything is converted.
With rows of two such arrays, which are accepted, the peak fell from 546 to 392 MiB.

**What is left.** A row whose size cannot be told from its commas, such as one in the binary format, can still pass the limit by one value before it is refused. Parameters are still held twice while the leader has them.
The floors of a small node still add up to more than its budget, as [documented](../../docs/sizing.md#memory).

**Test.** `tests/defects/memory/many_copies_pass_memory_budget.py`, and unit tests in `executor/src/copy_reader.rs` and `executor/src/program.rs`.

**Cost.** The session decodes a program that is mostly COPY data once more. A row that is too large is now reported before any error in an earlier row. No format changes.
