# An heir that had written nothing never reseeded a holder

**Who found it.** We did, by trying the neighbours of [the rows of former writers](rolled_back_holder_lacks_filled_rows.md).

**How it showed.** C wrote row 2 and handed over to B. A went back to a disk from before that, and its exact reads lacked the row.

**Cause.** A writer notices only a holder that lacks its own records, and B had sent none.

**Fix.** When a change settles, a site that writes rows other than its port's sends their holders an empty notice.

**Cost.** One record for each such site and change, in format 11.

**Test.** `tests/defects/disks/rolled_back_holder_is_overlooked_by_heir.py`.
