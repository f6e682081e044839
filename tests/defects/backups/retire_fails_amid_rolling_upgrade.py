"""While sites run different releases, neither release's `retire --backup` can open a lost port's rows: each fails with 42703.

Class: promise
Promise: docs/upgrading.md, node by node: install the new program on the operator's machine first, and "Run like that for as long as you like".
Cause: e60e9bc5 renamed the column `duplicate` of tidemark.mend_indexes to `breach` (crates/tidemark/src/commands/retire/indexes.rs).
Right outcome: a node answers to the names that d253b174 asks for. Every test of `retire` shows that this release asks for the same.
"""

from defaults import attempt, cluster, connect, verdict

EARLIER_QUERY = "SET LOCAL tidemark.use_unaccepted_rows = on; SELECT next_key, duplicate FROM tidemark.mend_indexes(''::bytea)"

with cluster("[sites]\nA = 1\n") as (_, sites):
    answer = attempt(connect(sites["A"]), EARLIER_QUERY)
verdict(not isinstance(answer, list), f"the query of d253b174's `retire` gets {answer}")
