# A forwarded write ignored `tidemark.hold_writes`

**Found by** an independent test of bookings.

**How it showed.** A backfill from another port got `57014`, with the advice to set what was set.

**Cause.** The terms of a forwarded request left that field out, behind a `..`.

**Fix.** They carry it. `Terms::of` names every field of a request, so a new one does not compile until it has been decided.

**Siblings.** The other fields were read, and each that stays behind has its reason there.

**Cost.** An owner of an earlier release skips the field. A site that may send writes can now make the owner's wait, as any client there can.

**Test.** The script of this name.
