# The simulator expected a removed site to have a later change of roles

**How it showed.** Seed 500888007 with `--retire`, at `e5d60b41`. A read of the roles at a site lacked one that had been made 8 s before, and the answer to that change had not named the site.
In seed 501284004 it lacked a table in the same way.

**Cause.** The check was wrong. The site had handed over, and was removed before it heard that it could erase its rows. Such a site runs no statement of an ordinary client, but still shows its catalog,
[so that an administrator can log in](second_loss_locks_idle_port_away.md) and save those rows. The change was acknowledged after the removal. The cluster then sends that site nothing, and has no name for it.

**Fix.** In `simulator/src/check/schema.rs`. At a site that has handed over, a read of the catalog alone stands for a login. It must show the catalog as it was after some change, with every change that was
acknowledged without naming the site, unless that had already been removed. It is not held to its position, since the others ask an idle site for no fence.
The server is unchanged. [The guarantees](../../docs/guarantees.md) now say that a removed site's nodes hear of no revocation, and so must be stopped.

**Test.** `a_removed_site_that_still_has_its_rows_shows_only_its_old_catalog`, in `simulator/tests/promises/lost_changes.rs`, fails the old check.

**Cost.** None.
