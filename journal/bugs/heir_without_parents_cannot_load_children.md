# An heir without the parents cannot load the children

**Found by** an independent attempt to break the fixes of feeds, dumps and older foreign keys.

**How it showed.** `retire --backup` stopped with `55T03`, first with a key that was taken on trust, and then with a plain one whose parents only the lost port held.
The first guess was that the heir surveys the children too early, and so lets their parent go. It does not, since the load checks each row.

**Cause.** The heir gets the port's copies only once the rows are accepted, and `apply` is refused until then.

**Fix.** None: it is open. Nothing is lost, and the rows load once the key is dropped. To skip the check would leave orphans under a valid key, since a parent
may have gone after the backup. The heir must get its copies before the load, which changes the steps of a retirement.

**Test.** `tests/defects/backups/heir_without_parents_cannot_load_children.py`, which is expected to fail.
