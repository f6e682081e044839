# A restored id confirmed a request whose rows were in no backup

**Found by** an independent test of recovery.

**How it showed.** Its port had left the group, whose only member was away under `backup --without`.

**Cause.** An id was saved as it was, whatever the backup left out.

**Fix.** The site marks an id as in doubt as it hands it over, if it wrote rows that have no writer left and that this site does not hold. The repeat gets `55T07`.

**Siblings.** Rows that are sealed count as left out too.

**Cost.** The id is in doubt even if a third site's copy has brought the rows. Backups that were made earlier are not mended.

**Test.** The script of this name.
