# An heir reused the versions of changes that a lost port never sent

**How it showed.** A port that was cut off changed a row, a client read its `_version`, and the port was retired as lost. The heir's next change to
the row got the same number, and the client's compare-and-set succeeded on a row that it had never seen.

The same happened to a row that had no copy and was entered again at the heir: it started at version 1.

**Cause.** The heir counted on from its copy, and cannot know how far the port got.

**Fix.** The removal of a lost site raises a *version floor* by 2^34 for each owner whose rows that site could write, and that is added to
each row's stored version ([at first](version_jumps_after_lost_port.md), only when the row was written). The floor is in the placement's lineage (`base/src/placement/lineage.rs`), so every site has it before the rows are
unsealed, and so does one that joins later. It holds in every table that exists by then, so TRUNCATE need not know of it. A rewrite that gives rows another owner adds
it to the table's base (`sql/src/ddl/rewrite.rs`).

**Test.** `tests/defects/placement/heir_reuses_lost_versions.py`.

**A site that alone had switched**, in a change that its removal undoes, needs no floor of its own. At the switch a site writes only what it writes in both
placements (`a_site_that_has_switched_does_not_yet_write_the_group_that_it_joins`). It writes more once the change has settled there, and by then every site
has switched, so the removal follows on from the new placement.

**Cost.** Those owners' versions are above 2^34 for good, new rows' too. The lineage has one more optional field, so all nodes must run this program
before a lost site is retired. A site that was retired as lost by an earlier program has left no floor.
