# After the authority is replaced, only an admin site can pass an earlier change on (open)

**Who found it.** It is the rest of [an earlier bug](expired_signature_keeps_change_from_site.md).

**How it shows.** C is down while A drops a role, and through a rotation. It comes back while A is down, meets B, and keeps the role. Without the rotation it drops it.

**Cause.** A change keeps its first signature, and a replaced authority's must not be believed: it is replaced because a key was stolen.

**Why it is open.** After a rotation an admin site would have to sign a digest of the control log, which every site keeps and passes on. A site could check that only once it had all the changes that it lacks, which come a packet at a time,
so it would have to hold unproved ones meanwhile. That was not built.

**Why no refusal helps.** The site is in the state of one that is cut off from every admin site, which [accepts a revoked login](../../docs/roles.md) too, and the revocation warns of it. To refuse logins there would stop bookings at a port that has kept running.
To refuse the rotation while a site is away would leave a stolen key in force.

**Test.** `tests/defects/security/rotation_keeps_change_from_site.py`, which is expected to fail.
