# After the authority is replaced, only an admin site can pass an earlier change on (open)

**Who found it.** It is the rest of [an earlier bug](expired_signature_keeps_change_from_site.md).

**How it shows.** C is down while A drops a role, and through a rotation. It comes back while A is down, meets B, and keeps the role. Without the rotation it drops it.

**Cause.** A change keeps its first signature, and a replaced authority's must not be believed: it is replaced because a key was stolen.

**Why C cannot take it.** C has B's word, and a signature under the old authority. Whoever has stolen the old key and taken B over can send the same bytes for a change that A never made, and a site that is no admin site must not be able to change roles.
Nothing else can speak for the change: A has not run since the rotation, and `deploy`, which has the new key, has reached no node. So any rule that takes this change also takes the forged one.

**What could narrow it.** If an admin site runs after the rotation, it could sign a digest of the control log for every site to pass on. A site would have to hold unproved changes until it had all up to that digest. That was not built, and would not help here.

**Why no refusal helps.** The site is in the state of one that is cut off from every admin site, which [accepts a revoked login](../../docs/roles.md) too, and the revocation warns of it. To refuse logins there would stop bookings at a port that has kept running.
To refuse the rotation while a site is away would leave a stolen key in force.

**Test.** `tests/defects/security/rotation_keeps_change_from_site.py`, which is expected to fail.
