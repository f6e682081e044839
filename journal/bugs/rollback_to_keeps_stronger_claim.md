# ROLLBACK TO kept the stronger claim

**Found by** an independent test of consumers.

**How it showed.** A block with a `FOR SHARE` claim undid a `FOR UPDATE` claim on the same row, and others were still refused a share.

**Cause.** The session compared only keys, and a release could not name a strength.

**Fix.** A release lists the rows to keep at a lesser strength. An earlier release skips that list, and behaves as before.

**Siblings.** A row that is given up and taken again more weakly before the site is told.

**Cost.** One commit for such a ROLLBACK TO.

**Test.** The script of this name, and `a_rollback_to_goes_back_to_the_weaker_claim` in `tests/sessions/claims.rs`.
