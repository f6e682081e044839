# A role that was barred from a site went on hearing its notifications

**Found by** an independent test of notifications and roles.

**How it showed.** After `ALTER ROLE ... SET tidemark.sites`, an open connection heard new rows, and could listen to new channels.

**Cause.** A listener read the notifications with no identity.

**Fix.** Each such read asks `rights_of` at its own position. `LISTEN` gets `42501`, and a listener's connection ends with it.

**Siblings.** A role that has become an administrator without its certificate is stopped by the same check.

**Cost.** A listener's read also reads its role.

**Test.** `tests/defects/guards/barred_role_goes_on_hearing_notifications.py` fails without the fix.
