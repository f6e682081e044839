# `backup --without` leaves out rows of which a survivor has a copy

Class: loss

**Found by:** a review of the manual's limits.

**How it showed:** B was lost, and A had a whole copy of its table. The backup had none of those rows.

**Cause:** an owner's rows are read only at a site that has written them.

**Fix:** each site says in `tidemark.schema_state` which such copies it has and how far they got, and who should have one. Each table is read at the furthest
holder that the others vouch for (`backup/copies.rs`). The read is that of a group's surviving member: it waits for no absent site, and looks beneath an unfinished
reseed. So every holder now keeps those versions, as only members did. The receipts in the copies are saved, so a repeat gets `55T07`.

The owner stays among the manifest's `lacking`, so `retire --backup` refuses the folder as before. It is `incomplete` too, if any row was found.

A site that is named as away may be running. Its copy is then steady once it is complete at the position, so a later attempt waits for that. Refusing, as for a group, would have
broken a backup that used to work.

**Cost:** the restore needs the port in its cluster file, and `--accept` unless one site had every table. Foreign keys of such tables come back as `NOT VALID`.
Nodes of an earlier release name no copies, and the backup is then as it was.

**Test:** `backup_without_port_leaves_out_its_copies.py`: two holders with different ends, a table with no copy, a port that still runs, and a repeat.
