# `retire --other-cluster` loaded rows under labels that had been renamed

**Found by** an independent test of the fixes to recovery.

**How it showed.** In a restored cluster, cancelled bookings came back as held.

**Cause.** `Backup::relabelled` looked only at tables with the same identity.

**Fix.** It also compares a table that is matched by name. Its enums must have the same labels, or each saved label at its saved rank.

**Siblings.** The fields of a composite type must have the same names there.

**Cost.** Another cluster's ranks are its own. So an enum that has only gained labels, or has been made anew with others, may be refused too, and the rows must then be copied by hand.

**Test.** The script of this name.
