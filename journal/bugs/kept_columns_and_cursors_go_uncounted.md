# Columns and small cursors that a connection kept were not counted

**How it showed.** A reader took a node with a budget of 256 MiB past 800 MiB in 15 s, and it was still growing. It parsed `TABLE wide`, of 1,500 columns,
over and over as the unnamed statement, and bound or executed each. Cursors `WITH HOLD` over the same table grew likewise.

**Cause.** A prepared statement's memory was given back when it was replaced, though its portal, its call and the undo list still kept its columns.
A cursor counted only its rows, in a reservation of its own, and the pool does not count one under 16 KiB. A portal's copy of the search path was not counted.

**Fix.** Parse charges the columns to the transaction, and Bind a named portal's search path (`session/src/session/extended.rs`). All the answers that a connection's cursors and
portals keep share one reservation, with their columns, and a new one is refused while the pool is full (`session/src/replies.rs`). The same attacks
now peak at 250 to 500 MiB and end in `53200` or `54000`, but for a pipeline of calls, which had not reached the limit in 15 s.

**Tests.** `the_columns_of_a_replaced_statement_count_while_its_portal_keeps_them` and `cursors_count_together_and_with_their_columns` in
`crates/tidemark/tests/sessions/limits.rs`. The search path has no test.

**Cost.** Each Parse in a transaction uses about 70 bytes for each result column of that transaction's 128 MiB.
