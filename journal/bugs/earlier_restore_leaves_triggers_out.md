# An earlier release's `restore` left a backup's triggers out, and reported success

**Found by.** An independent test of upgrades.

**How it showed.** 9dc97aed restored a backup of d35c3701 without its triggers and publications. The restored cluster oversold.

**Cause.** The dump had gained kinds of object, and the manifest's format had not been raised.

**Fix.** The manifest's format is computed from the dump's edition, which each new kind must raise, so it cannot be forgotten again.

**Cost.** d35c3701 and earlier refuse every backup that this release makes. Backups that d35c3701 has made still pass at 9dc97aed.

**Test.** `tests/defects/recovery/earlier_restore_leaves_triggers_out.py`. It goes by a stored backup of 9dc97aed, or by that program if `TIDEMARK_OLD` names it.
