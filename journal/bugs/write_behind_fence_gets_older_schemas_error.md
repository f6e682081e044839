# A write with parameters got an error of the older schema

**How it showed.** A port had granted a migration's fence, and had not heard the decision. A plain INSERT into the new table got `55T02`, as promised. The same
INSERT with a parameter got `42P01`, a new column `42703`, and a value of a column's new type `22P02`. A client does not retry those.

**Cause.** Parse and Bind work on the node's view, which stands before the fence. After an error they waited a second for the present, and then gave that error
all the same. A node that trails its leader did so too.

**Fix.** The error is given only once the node has found it at the present. Otherwise the statement is refused like any other that waits (`describe_at_present` in `session/src/runner.rs`).
That includes a missing name in a query, since a write may follow it in the same transaction.

**Test.** `tests/defects/schema/write_behind_fence_gets_older_schemas_error.py`, which said DEFECT before the fix.

**Cost.** At a node that cannot catch up, a prepared statement with a misspelt name gets `55T02` after 2 s, and not its own error after 1 s.
