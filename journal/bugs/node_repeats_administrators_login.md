# A node can repeat the login of an administrator who calls it

**Still open.**

**How it shows.** An administrator other than the founder logs in at a node that has been taken over, outside the `admin_sites`. That node then logs
in at an admin site in their name.

**Cause.** A role has one SCRAM verifier at all sites. One proof and the verifier together give the key for any later login with that verifier.

**What was tried.** The founder's verifier now [differs by site](node_repeats_founders_login.md), because `deploy` has the password. For other roles,
clients such as psql's `\password` send only a finished verifier, from which no other can be derived. Keeping administrators' verifiers
at the admin sites alone was not built, since it would not be a cure: a node that has been taken over can simply ask for the password in clear text. psql 15 gave it to a stand-in that asked,
unless it had `channel_binding=require`. Nor does it help if real nodes refuse such logins, as the attacker's would not. A cure needs something that the other nodes never see, such as a
client certificate at the admin sites, and that would stop every administrator's present login. Until then, administrators should log in nowhere else.

**Test.** `tests/defects/security/node_repeats_administrators_login.py`, which is expected to fail.
