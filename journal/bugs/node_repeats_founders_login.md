# A node could use a backup's login at an admin site

**How it showed.** With only the files of a node at a site outside `admin_sites`, a script that stood in for that node waited for
a `backup`. It then logged in at the admin site as the founder, both by passing the exchange on, and later by itself.

**Cause.** `backup`, `restore` and `load` log in as the founder at every site. Their proof was not bound to the node's
certificate. And all nodes had one verifier, with which one proof gives the key for any later login.

**Fix.** `deploy` gives each site a verifier with a salt of its own. With TLS, the program's client binds its proof to the
certificate. If the server does not offer that, the proof says so, and no real node takes it.

**Test.** `tests/defects/backups/node_repeats_founders_login.py`.

**Cost.** A stranger who compares two sites' salts can tell the founder's name from others. A pooler that passes SCRAM through
needs the verifier of its own site. Nodes get their new verifier from the next `deploy`. Other roles have one verifier everywhere,
and other clients bind their logins only if told to, so an administrator should log in at the admin sites alone.
