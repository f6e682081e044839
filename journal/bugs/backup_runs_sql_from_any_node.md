# `backup` ran any node's SQL as the founder

**How it showed.** With TLS and `admin_sites = ["B"]`, A's node answered `SHOW tidemark.position` with a position, a quote and `CREATE ROLE intruder SUPERUSER`.
The backup failed, and the role was there at every site. The same node could also set the version bases and the foreign keys' crossings in the manifest,
and add request ids in a group's name, which `restore` gives to every member.

**Cause.** `backup` took the greatest answer as text, and pasted it into `SET tidemark.at` for every site. It compared the sites' schemas, but took the rest
of what they share from the first site in the file. And it asked for the request ids of groups, which have none.

**Fix.** Each answer must parse as a position. All sites must agree on the identities, shapes, version bases and crossings, or the backup starts again, as it does
when their schemas differ. No site is asked for a group's request ids.

**Test.** `tests/defects/security/backup_runs_sql_from_any_node.py`, in which each of the four lies took effect before.

**Cost.** None. A lying site can still make a backup fail, or spoil it with bad rows and sequence states of its own.
