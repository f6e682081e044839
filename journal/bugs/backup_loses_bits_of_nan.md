# A backup lost the sign and payload of a NaN

**Found by** a reading of the manual's caveats.

**How it showed.** A binary COPY of a restored table gave other bytes than the old table had. R's missing value is such a NaN.

**Cause.** `backup FOLDER` saves rows as text, and every NaN has the same text.

**Fix.** Once a page shows a NaN in a column, the backup reads that column through `tidemark.exact_text`. That writes `-NaN(0x7a2)`, which floats now accept as input.
A plain NaN keeps its text. Storing only the plain NaN would have been less code, but would lose the bits at once, which PostgreSQL does not.

**Cost.** That page is read twice. An earlier release refuses such a value. At first a backup had it in format 10 too, and an independent test found that it
did not restore after going back. So the bits are kept only from format 11 on.

**Test.** `tests/defects/backups/backup_loses_bits_of_nan.py`, and `a_backup_spells_out_a_nan_only_once_no_node_can_go_back`.
