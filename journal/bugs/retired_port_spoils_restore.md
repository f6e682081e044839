# A retired port that reached the store spoiled restores

**Who found it.** An independent test of the operator's tools.

**How it showed.** A lost port was retired, and then started where it reached only the store. 14 of 20 restores had its value of a row, and not the heir's.

**Cause.** A site was read if any site still counted on it. The retired port counted on itself.

**Fix.** A site has no say once another has removed it (`Witness::sift`). That other must have been in the cluster then, or have a base from after the removal: one that joined later names later removals too.

The same mistake was in three more places, found by reading. The end of the backup could go by the retired port's list of sites. And until all have a new base, a restore and `retire --backup` read a removed site's own log.
They now stop where the last survivor removed it.

**Cost.** A few more segments are read for a position between a removal and the next bases. A position at which all sites have removed each other is refused.

**Test.** `tests/defects/backups/retired_port_spoils_restore.py`.
