# A sell-out was in doubt at an owner's standby

**Found by** an independent test of request ids.

**How it showed.** A block that found two owners sold out got `40003`, with no other attempt.

**Cause.** Its own record at the first owner had reached that owner's standby, and was taken for another attempt's commit.

**Fix.** The receipt of an attempt that wrote nothing is passed over, since no rows can show it.

**Siblings.** A sell-out also met its own record when it withdrew an earlier referral to that owner. It now counts that as withdrawn.

**Cost.** None.

**Test.** The script of this name.
