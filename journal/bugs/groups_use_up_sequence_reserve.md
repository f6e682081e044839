# Groups used up the sequences' reserve

**How it showed.** A port that was added after some hundreds of groups got no values from older `serial` columns.

**Cause.** A later site finds its block by its id, the blocks shrink as ids rise, and groups took ids from the same counter.

**Fix.** `apply` numbers new groups from 12,000, above all sites.

**Test.** `tests/defects/placement/groups_use_up_sequence_reserve.py`.

**Cost.** A placement with such a group takes about a megabyte more memory. Ids that groups have already stay used.
