# A flat UNION of about 64 queries is too complex

Found by an independent test of the clients. Nothing takes effect.

**How it showed.** A chain of 100 `UNION ALL` gets `54001`. PostgreSQL 15 runs it, and Django's own suite has one of 101.

**Cause.** The chain is a tree that leans left, and each level is a query, which counts as 4 of the 256 levels (`select` in `sql/src/syntax/lower/query.rs`).

**Fix.** Each further link of a chain counts as 1, like any operator, so about 250 pass. The tree keeps its shape, since types are resolved pair by pair from the left.
That count bounded the stack, so the passes over such a tree now make sure of their own.

**What failed.** Lowering the count alone ended the process, in the clone of a plan.

**Left.** PostgreSQL runs thousands. That needs a plan whose union has a list of branches.

**Cost.** Planning a join with a chain of 230 took up to 2 s in a debug build on a busy machine.

**Test.** `tests/defects/sql/flat_union_of_64_is_too_complex.py`, and a test in `crates/sql/tests/engine/limits.rs`, which tries the longest chain on small stacks.
