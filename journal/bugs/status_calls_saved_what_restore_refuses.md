# `status` calls saved what a restore refuses

Class: loss

**Found by:** a reading of the continuous backups.

**How it showed:** A segment went missing while a site was stopped. The site then reported its new writes as saved, and none could be restored until the next day's base.

**Cause:** The saver went by its last segment and its last base's manifest. A restore needs the base's parts, and every segment in between.

**Fix:** The saver asks the restore's own `Inventory::thread`, when it takes office, after an error and after each base. It reports nothing as saved until that succeeds, and otherwise saves a base. That also covers a base that begins before its chain does.

**Cost:** Each proof lists the site's segments since its last base, on a thread of its own. It reads no rows, so only `--check` finds damage within an object. What a former member of a group needs of the others' bases is not part of it.

**Test:** `status_calls_saved_what_restore_refuses.py`.
