# Replacing secrets with no outage, and safe defaults for a deployment

**The problem.** One stolen or returned disk meant a new authority, a restart of all ports together, and a new file at 30,000 terminals before any could
connect again. The terminals' documented string held the first administrator's password, and every site could change the schema.

| way to shut a key out | steps | against |
| --- | --- | --- |
| A list of revoked certificates | 1 | Leaves the node secret and any tokens that the thief has seen. Terminals go on trusting the stolen certificate. A rotation is still needed for the authority's expiry. |
| A new authority, cross-signed by the old | 3 | The old one was made with a path length of 0, so it can sign no other. |
| Trust both, switch, drop the old | 3 | The second step waits for the last terminal, so the thief stays in for days. |
| **The same, with the client port a step behind** | 4 | One more file at each node. |

The last needs the client port to have a certificate of its own, which a company's authority needs too. Only that port shows intermediates, and no node ever searches
a path through any, so [the bound on strangers](unauthenticated-callers.md) holds.

**Open connections.** A reload that only changed the files would leave the thief connected. Closing every old connection at `shut` would cost each link four round trips, over a second for
the farthest, and eager writes are refused after half of that. So a node whose authority has changed calls its peers again at `switch`, and the new connection takes the old one's place with
no gap, as it always has when both ends dial at once. At `shut` a node closes what no longer verifies. It checks each new connection again as it takes it, since a thief could begin a handshake just before.

**What a larger trial found.** Nine nodes at three ports up to 150 ms apart, 1,500 freight transactions a second, and all nodes reloaded at the same moment at each step: none of about 48,000 was refused.
But one link logged a lost connection at `switch`. A node kept two connections to a peer and closed the oldest for a third, and where both ends had dialed at once, the peer was still sending on that one. Within a site
that reads as a death. A displaced connection is now read for two to four seconds more.

**A wrong first design.** Operators were to get the new tokens at `switch`. They still trust the old authority then, so `status` would have handed the new token to the thief's node. They get them at `shut`,
with a file of authorities for admin ports that has only the new one.

**Skipping a step cuts a node off,** so `deploy` asks every node which step it has loaded.

**Administrators.** A node's certificate may act as a client's, so a valid chain is not enough: the name must be the role's. The handshake takes any certificate, and it is judged only for an administrator, because libpq
shows `~/.postgresql/postgresql.crt` to every server that asks. It is judged after the password, so that the refusal does not tell a stranger who is an administrator.

**Terminals' roles** are made by SQL that `deploy` writes. A role that nodes knew from their files, like the founder, would need no such step, but could not be limited, granted or dropped.

**Tests.** `crates/tidemark/tests/deploy/secrets.rs`. The rotation runs under eager bookings that retry nothing, with the thief's node still running.
