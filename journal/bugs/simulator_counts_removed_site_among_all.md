# The simulator counted a removed site among "all sites"

**How it showed.** Seed 531176051 with `--retire --schema`, at `5461237f` and `826a1c25`: "a read on B-1 saw no catalog from change 16 to 17".
B handed over, was cut off, and was removed at 8.99 s. Change 16 dropped a role at 10.89 s. At 11.58 s a read of the catalog alone at B still showed that role.

**Cause.** The check was wrong, in the way of [an earlier one](simulator_expects_removed_site_to_follow_roles.md). A removed site hears of no later change, as [the guarantees](../../docs/guarantees.md) say.
That fix excused a login there from the changes that were *acknowledged* after the removal. But the check has a second bound: change 17 followed the older schemas at all sites,
so every later transaction had to see change 16. The store asks only the sites that are in the cluster (`adopted_everywhere_by`), and B was no longer one. B refused every statement that touched a row.

**Fix.** In `simulator/src/check/schema.rs`. Each change's receipt names the sites that had been removed when it committed. Its barrier does not bind a login at such a site.
It binds every other read, and the login is still bound by each barrier from before the removal. The server is unchanged, and seeds keep their course.

**Test.** `a_change_that_follows_all_sites_leaves_a_removed_site_its_old_catalog`, in `simulator/tests/promises/lost_changes.rs`, fails the old check.
The unit test in `schema.rs` shows that nothing else is excused.

**Cost.** None.
