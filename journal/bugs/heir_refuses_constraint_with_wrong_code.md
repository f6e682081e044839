# An heir refused a constraint with the wrong code at the switch

**How it showed.** During the step `switch` of a handover, the heir refused a unique index, a CHECK or NOT NULL with `42501`, on a table that it alone was about to write. The same statement succeeded before and after.
That lasted a few round trips, or for as long as a site that was lost at that step stayed away, when P129 promises `55T01`. It had no effect, but a client does not try again after `42501`.

**Cause.** At `switch` the placement names the heir as the rows' writer, though it may not write them until `settled`. So `hold_if_here` in `sql/src/ddl/proof.rs` proved the constraint on the spot,
and `hold_fragment` was refused like a write. The same went for the port that hands them over, at `fence`. Both were so at a4fe59d.

**Fix.** `hold_if_here` turns that refusal into `55T01`, which says that the rows are passing to another site. It does not wait for `settled`: the rows take no writes meanwhile either.

**Test.** `tests/defects/placement/heir_refuses_constraint_with_wrong_code.py`. The simulator no longer excuses `42501` for a unique index.
With the port lost at `switch`, 22 statements of DDL were also tried by hand at the heir, TRUNCATE, rewrites and foreign keys among them. All got `55T01`.

**Cost.** None in speed, format or protocol. Such a statement can get `55T01` for a few round trips although every site is up.
