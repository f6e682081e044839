# A stalled copy sent a read back to before its temporary table

**Found by** an independent test of temporary tables in a cut.

**How it showed.** A join of a new temporary table with a cut-off port's copy read the lasting table of that name.

**Cause.** A session stayed after the position at which it took its room, but not after the later changes of its tables.

**Fix.** An answer says whether it has defined anything. The commit of such a transaction moves that position up, so the join gets `55T02`.

**Siblings.** A temporary table that was dropped during the cut came back in the same way.

**Cost.** A session that has made or dropped a temporary table since a copy stalled cannot read that copy, as already held for its first table.

**Test.** `tests/defects/sql/stalled_copy_turns_temporary_table_into_lasting_one.py` fails without the fix.
