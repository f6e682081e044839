# 100,000 rows were always refused in an open block

**How it showed.** `BEGIN`, and then an INSERT of 100,000 rows into a table with four indexes, got `53200` at every try on an idle
node. Sent in one piece it committed. The tests of large transactions sent only single pieces.

**Cause.** Between statements, a block's writes count against its role's memory for clients, which is 160 MiB on the default
budget. They took over 200 MiB.

**Fix.** A block whose writes do not fit, and take over half of that, drops them. Its next statement replays the block, and COMMIT
needs no local run. After 16 such statements it gets `54000`, or `53200` if its writes alone would fit.

**Test.** `the_promised_rows_fit_in_an_open_block_under_the_default_limits` in `crates/tidemark/tests/large.rs`.

**Cost.** Each later statement of such a block takes as long as all before it. For many small statements, see
[many_statements_outgrow_open_block](many_statements_outgrow_open_block.md).
