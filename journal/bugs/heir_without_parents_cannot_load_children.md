# An heir without the parents cannot load the children

Class: promise

**Found by:** an independent attempt to break the fixes of feeds, dumps and older foreign keys.

**How it showed:** `retire --backup` stopped with `55T03`, first with a key that was taken on trust, and then with a plain one whose parents only the lost port held.
The first guess was that the heir surveys the children too early, and so lets their parent go. It does not.

**Cause:** the load checked each row, and the heir gets the port's copies only once the rows are accepted.

**Fix:** the load skips a key that admits parents which the heir does not hold, and [the acceptance looks for them](retire_opens_orphans.md) where they are written. No parent can go in between, since its deletion must read the closed children.
We had thought that the heir must get its copies first, which would change the steps of a retirement.

**Cost:** it needs format 11, since the last release's command would accept without that search.

**Test:** `tests/defects/backups/heir_without_parents_cannot_load_children.py`.
