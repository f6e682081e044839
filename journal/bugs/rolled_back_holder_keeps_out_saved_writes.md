# A holder on an old disk kept a lost port's saved writes out

**Found by** an independent attempt to break the fixes for old disks. Before those, this retirement was refused.

**How it showed.** A holder went back to before an `apply`, and the owner was lost. After `retire --backup URL`, a deleted row was back and an inserted one was gone.

**Cause.** A copy that awaits its reseed says that it is complete through no position. `note_copies` skipped such copies, so no last writes were extracted for it. The first guess, the stream's end, was wrong.

**Fix.** Such a copy counts as one that may end anywhere.

**Cost.** More of the backup is extracted beside a copy that is being filled.

**Test.** The script of this name.
