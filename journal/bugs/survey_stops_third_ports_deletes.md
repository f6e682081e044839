# A survey stopped a third port's deletes

**Found by** an independent attempt to break the fixes of feeds, dumps and older foreign keys.

**How it showed.** B's copy of A's parents had been dropped. After the upgrade, C got `55T03` for each DELETE of its own parents, for good.

**Cause.** [The survey](earlier_imported_key_lets_parent_go.md) took a parent that its site could not find for one of every owner that it did not hold.

**Fix.** The children's site tells the ids that it has not found. Each site that may have one looks through its own parents, and tells whether it does.
To go by the sequence's blocks would miss ids that were imported, and rows that have moved.

**Cost.** Those sites read their parents once, after the upgrade, and refuse such a DELETE until they have. Beyond 1,024 ids a note has only their first digits.
That tells blocks of serial ids apart. But thousands of missing uuids, or of ids that are mixed among ports, may still name a port needlessly, as does a key of any other type.

**Test.** `tests/defects/sql/survey_stops_third_ports_deletes.py`.
