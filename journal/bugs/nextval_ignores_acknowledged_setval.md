# nextval gave a value from before an acknowledged setval

**How it showed.** At another node of the site, with no fault.

**Cause.** A node dropped its stock only when its own view showed the counter's new epoch, and nothing checked the values later.

**Fix.** Supplied values carry the sequence's floor, and their stock's epoch. A run that finds either changed asks for new values,
which bypass the stock. A transaction that draws and writes nothing first learns the site's present, as in
`block_misses_write_of_its_own_site`.

**Test.** `a_stock_of_values_does_not_outlast_a_setval_at_another_node` in `crates/tidemark/tests/sessions/trailing.rs`.

**Cost.** A bare `SELECT nextval(...)` takes one more round trip to the leader, even from a stock, and is refused at a node that
is cut off. A block that has drawn from a stock gets `40001` if a `setval` commits before it does. New fields in a program.
