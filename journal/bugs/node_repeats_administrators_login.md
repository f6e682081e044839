# A node can repeat the login of an administrator who calls it

**Fixed,** for nodes from `deploy`: an administrator needs a client certificate there.

**How it shows.** An administrator logs in, with psql or a driver, at a node that has been taken over, outside the `admin_sites`. That node then logs in at an admin site in their name.

**Cause.** There are two. A role has one SCRAM verifier at all sites, and one proof with the verifier gives the key for any later login. And the client believes the server about how to log in: asked for the password
in clear text, psql sends it. The second holds for the founder too. The program's own commands refuse that request, and [use a verifier for each site](node_repeats_founders_login.md).

**What was tried.** A build in which every role but the founder had to bind its proof to the certificate of the node that it calls. The script still got in both ways. Binding stops only a proof that is passed on, which fails
already. With the key or the password, the attacker makes a new proof and binds that. The change would have shut out drivers that cannot bind, for nothing, so it was dropped.

A verifier for each site cannot be derived from the finished one that psql's `\password` sends. It would also have to be kept from the other sites, whose nodes could otherwise offer the admin site's salt. And it leaves the second cause.

**Why a password cannot be enough.** The node that was taken over runs the attacker's code, so nothing that a real node does or keeps bears on what the client sends it. Once it has the password, it can send an admin site all that the administrator can.
The admin site could tell them apart only by a secret that the client never sends, such as the key of a client certificate. That would refuse every present login of an administrator, the founder's included.

**The fix.** That is now the default, with an upgrade step. [The entry on secrets](../rotating-secrets.md) has the design. A role that is made an administrator keeps the connections that it had.

**Test.** `tests/defects/security/node_repeats_administrators_login.py`. It also binds its own proof, asks for the password, and shows the node's own certificate.
