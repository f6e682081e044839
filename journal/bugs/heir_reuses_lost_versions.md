# An heir reused the versions of changes that a lost port never sent

**How it showed.** A port that was cut off changed a row, a client read its `_version`, and the port was retired as lost. The heir's next change to
the row got the same number, and the client's compare-and-set succeeded on a row that it had never seen.

The same happened to a row that had no copy and was entered again at the heir: it started at version 1.

**Cause.** The heir counted on from its copy, and cannot know how far the port got.

**Fix.** The removal of a lost site raises a *version floor* by 2^34 for each owner whose rows that site could write, and every write gives its
row a version above the floor. The floor is in the placement's lineage (`base/src/placement/lineage.rs`), so every site has it before the rows are
unsealed, and so does one that joins later. It holds in every table, so TRUNCATE need not know of it. A rewrite that gives rows another owner adds
it to the table's base (`sql/src/ddl/rewrite.rs`).

**Test.** `tests/defects/placement/heir_reuses_lost_versions.py`. The simulator's model now admits this one jump, for those owners alone,
and never at the lost site. Once one of an owner's rows has jumped, every later write to its rows must be above the floor.

**Cost.** The first change to each such row raises `_version` by more than one, and those owners' new rows start above 2^34 for good. A row that
nobody changes keeps its version. The lineage has one more optional field, so all nodes must run this program before a lost site is retired.
A site that was retired as lost by an earlier program has left no floor.
