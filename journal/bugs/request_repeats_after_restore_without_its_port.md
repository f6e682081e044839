# A request takes effect again after `restore URL --without` its port

Class: wrong

**Found by:** reading [the fix for receipts](backup_forgets_requests_known_by_receipt.md).

**How it showed:** P sold a group's slot while it could not save. A sold another, and saved the row with both sales. After the restore, P's repeat sold a third.

**Cause:** segments had only a site's own commits.

**Fix:** they also have the keys of the receipts that have come for the site's groups, as bases do. The restore turns those into ids in doubt, unless it has an id's own row.

**Cost:** each member saves a key for each of the others' requests. A repeat gets `55T07` also where nobody had built on the request, and it could have run.

**Test:** `request_repeats_after_restore_without_its_port.py`.
