# A flat UNION of about 64 queries is too complex

**Open.** Found by an independent test of the clients. Nothing takes effect.

**How it shows.** A chain of 100 `UNION ALL` gets `54001`. PostgreSQL 15 runs it, and Django's own suite has one of 101.

**Cause.** The chain is a tree that leans left, and each level is a query, which counts as 4 of the 256 levels (`select` in `sql/src/syntax/lower/query.rs`).

**Why it stays.** No fix was built. That count bounds the stack for cloning and dropping a plan, and an overflow would end the node. Balancing the tree changes how types are resolved, which goes pair by pair from the left.
A fix needs a plan whose union has a list of branches.

**Test.** `tests/defects/sql/flat_union_of_64_is_too_complex.py`, which is expected to fail.
