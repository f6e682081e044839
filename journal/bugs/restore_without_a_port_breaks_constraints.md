# A restore without a port can break constraints, and says nothing of it (open)

**How it showed.** B's backup stopped while B had two rows with one value, and a NULL. B deleted two of them, and the table got a unique index and NOT NULL.
After `restore URL --without B` and `restore --accept`, all three rows were there, and the catalog showed both constraints as valid.

**Cause.** The catalog is that of the position, and B's rows are older. B had proved the constraints on its later rows, and nothing proves them again.
Indexes are built again, and look-ups through them were right.

**The cure**, not built: `--accept` validates the constraints that are newer than the end of that site's backup. Until then, look for such rows before you accept.

**Test.** `tests/defects/backups/restore_without_a_port_breaks_constraints.py`, expected to fail.
