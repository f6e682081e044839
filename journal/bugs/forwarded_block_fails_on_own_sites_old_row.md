# A forwarded block failed on an old row of its own site

**Found by** an independent test of bookings.

**How it showed.** Its second write broke a CHECK with a credit that its own site had raised before the block began.

**Cause.** A rehearsal's error was trusted if all the *copies* that it had read were the owner's. The site's own rows are no copies, but were read as far back as the owner's.

**Fix.** The snapshot itself notes any read of rows that another site than the owner writes. After one, the owner answers each write that fails or finds no row.

**Siblings.** A write that finds no row takes the same path.

**Cost.** A round trip for each such write.

**Test.** The script of this name.
