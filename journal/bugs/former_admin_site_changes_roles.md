# A site that had left `admin_sites` still changed the roles

**How it showed.** With TLS, `apply` took B out of `admin_sites` and said that this was in force. With only B's folder, a script then signed a change that made a superuser, and A adopted it.

**Cause.** Sites [go on believing](lost_admin_site_wedges_schema.md) one that has left the list until they adopt a later change, since its last proposal may still be among the votes.
`retire` makes such a change, but `apply` made none. So B kept its power until the next DDL, which might be months away.

**Fix.** If the file leaves any site out of `admin_sites`, `apply` ends with a change of the schema that changes nothing, and waits until every site has it. Otherwise it fails, and says to run it again.
It does so even if the list seems unchanged: an earlier run may have been cut short, and the nodes' own files may have had different lists.

**Test.** `tests/defects/security/former_admin_site_changes_roles.py`. With `--control` B stays listed, which shows that the forgery is sound.

**Cost.** Each such `apply` makes one change to the roles, so a backup that is running starts again. Until `apply` has succeeded, or any other change is made, the site is still believed.
