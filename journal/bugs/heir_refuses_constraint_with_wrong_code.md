# An heir refuses a constraint with the wrong code at the switch (open)

**How it shows.** During the step `switch` of a handover, the heir refuses a unique index, a CHECK or NOT NULL with `42501`, on a table that it alone is about to write. The same statement succeeds before and after.
That lasts a few round trips, or for as long as a site that is lost at that step stays away, when P129 promises `55T01`. It has no effect, but a client does not try again after `42501`.

**Cause.** At `switch` the placement names the heir as the rows' writer, though it may not write them until `settled`. So `hold_if_here` in `sql/src/ddl/proof.rs` proves the constraint on the spot,
and `hold_fragment` is refused like a write. Both were so at a4fe59d.

**What was tried.** No fix, for lack of time. The heir could wait for `settled`, and answer `55T01` if that does not come. The simulator's `may_index_passing_rows` should then go.

**Test.** `tests/defects/placement/heir_refuses_constraint_with_wrong_code.py`, which is expected to fail.
