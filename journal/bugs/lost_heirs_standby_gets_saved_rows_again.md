# A lost heir's standby was sent the first port's saved rows again

**Found by** an independent test of the fixes to recovery.

**How it showed.** The heir was lost before `--accept`. A booking that an administrator had deleted came back, and any other row made every run fail with `23505`.

**Cause.** A change since the last release filled the heir's standby at the gathering, also with the rows that were then loaded from the backup. `LostHeirs` expects a lost heir to have been their only holder.

**Fix.** The gathering fills the standby only with the rows that had a copy, which may open to writers at once. Those that had none stay closed until the acceptance, and the standby gets them after it, as in the last release.

**Siblings.** None known.

**Cost.** Until the acceptance, an administrator's mends to rows that had no copy are only at the heir and in its backup.

**Test.** The script of this name.
