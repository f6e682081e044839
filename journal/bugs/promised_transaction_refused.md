# 100,000 rows were refused for their index entries

**How it showed.** 21 MB of rows got `54000` in a table with three indexes.

**Cause.** Index entries counted toward the 64 MiB of a transaction.

**Fix.** With up to 100,000 rows, only the rows count toward that. With their entries they may come to a quarter of the memory
that a transaction may take: 96 MiB, or 144 MiB for each GiB of the budget. Beyond that they are still refused, since the node
must hold them all.

**Test.** `the_promised_rows_fit_with_their_index_entries` in `crates/tidemark/tests/large.rs`.

**Cost.** An update can be larger than before, at its holders too.
