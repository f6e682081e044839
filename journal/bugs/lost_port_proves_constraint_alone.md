# A constraint that a lost port had proved stood over older rows that broke it

**How it showed.** A port mended two rows while it was cut off from their only holder. Another port then added a CHECK and a unique index, and the first
vouched for both. It was lost and retired, and its heir had the unmended rows under both constraints.

**Cause.** An owner's verdict had to reach only the site that ran the statement. Nothing tied it to the copies that would replace the owner's rows.

**Fix.** The verdict takes two steps if the rows have holders (`give_verdict` in `sql/src/validation.rs`). The step that ends the proof writes a note that
does not yet say so. The answer to a note names the sites that lack it, and the builder gives the last verdict only if no holder is among them. A holder that
has the note has the proved rows, and from then on the owner refuses what would break the constraint. The answer also names all sites if the leader is lost meanwhile, where it used to name none.

**Test.** `tests/defects/schema/lost_port_proves_constraint_alone.py`, which said DEFECT before the fix.

**Cost.** A new constraint takes one more round trip, from each owner to its farthest site. It gets `55T01` after 10 s if an owner cannot reach a site that copies any of its rows.
The rows that the statement's own transaction proves are another matter: see [lost_sites_migration_empties_table](lost_sites_migration_empties_table.md).
