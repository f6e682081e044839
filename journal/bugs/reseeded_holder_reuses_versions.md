# A reseeded holder gave a key an old `_version` again

**Who found it.** An independent attempt to break the fixes for lost sites and old disks.

**How it showed.** B deleted a row at version 10, and compacted. A went back to an older disk, was reseeded and became the heir. The key got version 3, and a stale compare-and-set changed it.

**Cause.** A roll's deletions are numbered from the holder's own old versions.

**Fix.** The end of such a reseed has the highest deleted version of each fragment, as a fill's has.

**Cost.** One optional field, in format 11.

**Test.** `tests/defects/disks/reseeded_holder_reuses_versions.py`.
