# `load` gave a group's row to its first member

**Found by** an independent test of the clients.

**How it showed.** With `--owner-field` and no owner column in the file, a row that named a group was stored as its first member's own.

**Cause.** The field only chose the site. The owner column got its default there.

**Fix.** The load sends the owner column too, with that field's value.

**Cost.** Such a load that an earlier release began cannot be resumed by this one. It says so, and sends nothing.

**Test.** `tests/defects/tools/load_gives_groups_row_to_its_first_member.py`.
