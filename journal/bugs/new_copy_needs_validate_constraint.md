# A foreign key does not use a new copy until it is validated (open)

**How it shows.** By trying what the manual's "run `VALIDATE CONSTRAINT`" excuses. After `apply` gives a site a copy of the parents, its inserts of children still get `55T03`, with that advice as the hint.

**Cause.** The key stores whose children may refer to whose parents, so that a parent's owner knows whose rows to look at before it deletes. Only a change of the schema can widen that safely, and `apply` makes none.

**Why it stays.** `apply` could make that change. But the parent's owner is then refused every delete, unless it also holds the new site's children. So each copy that was added for reading would stop deletes that work today.

Where the owner lacks the children, as in the script, no design lets both the insert and the delete succeed. Widening the key at the first insert
would let any writer at one port stop another port's deletes for good. So the refusal stays until an administrator chooses. Where the owner holds the children, `apply` could
widen the key with no refusal. That is not built.

**Test.** `tests/defects/placement/new_copy_needs_validate_constraint.py`, which is expected to fail.
