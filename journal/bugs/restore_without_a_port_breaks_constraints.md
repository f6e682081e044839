# A restore without a port broke constraints, and said nothing of it

**How it showed.** B's backup stopped while B had two rows with one value, and a NULL. B deleted two of them, and the table got a unique index and NOT NULL.
After `restore URL --without B` and `restore --accept`, all three rows were there, and the catalog showed both constraints as valid.

**Cause.** The catalog is that of the position, and B's rows are older. B had proved the constraints on its later rows, and nothing proves them again.
We first took the indexes to be right. But a group's row can come from one member's backup, while its entry was in the other's last writes.

**Fix.** We meant to validate only the newer constraints. That would have missed the group's rows, so restored rows that wait for acceptance now
count as torn, like a lost site's, and go through the same mending. That has learnt to try `NOT NULL` and `CHECK`. Foreign keys come back as
`NOT VALID`, as they do from a folder.

**Test.** `tests/defects/backups/restore_without_a_port_breaks_constraints.py`.
