# A stranger at the ports

**The problem.** A reviewer who had written none of the code attacked a release build with 97 black-box probes: all three
ports, roles, files, the tools and the page. No probe got data or a write without a credential, crashed a node or lost a write.
Twelve failed, mostly by showing how cheaply honest callers could be kept out. All 97 pass now. The probes need root and network
namespaces and are not in the repository; each fix has a test that is. Figures are single runs on a busy 32-core machine.

| found | before | now |
| --- | --- | --- |
| 1,000 idle connections on the peer port | a restarted node was not back after 20 s | back in 0.2 s |
| 200 on the admin port | no answer | answers |
| 17,000 on the client port | logins hung, and nothing was logged | logins work; the evicted get `53300`, and are counted and logged |
| 16,000 unfinished TLS hellos of 64 KB, on a budget of 1,024 MiB | 1,227 MiB | 150 MiB |
| 5 s of TLS handshakes | 36 s of CPU | 1.2 s |
| guessing passwords for 3 s | 209 guesses, and no trace | 13, counted and logged |
| time to the challenge, for the first administrator and for any other name | 0.2 and 56 ms | 56 and 56 ms |
| data folders | readable by all | private |
| an operator's folder without its authority | sent the token in plain HTTP | refused |
| a node on loopback with distant peers | called them in plain text | does not start |
| channel binding | not offered | offered, and tested with psql |
| `Host: evil.example:8080@localhost` at the page | accepted | refused |
| a peer's call that proves itself and then says nothing | displaced the real connection for 10 minutes | gives way after 3 s (unit tests only) |
| the psql example in the guide | had the password in its arguments | uses `PGPASSWORD` |

## One lobby, with all the room that is left

The peer and admin ports already had a [lobby that evicts](node-threads.md#a-bound-on-handshakes-must-not-become-a-queue), of 128
and 64 places. That size, or a limit for each address, would turn away honest terminals: thousands reconnect at once, perhaps
from one address. So the client port's lobby has every place that sessions leave free, and a crowd that the node could hold is
not evicted. All three ports now use that one lobby (now `front/src/unauthenticated/`), which finds the busiest address without a scan.

Counting sockets does not bound memory, since TLS keeps up to 64 KiB of an unfinished message. A hard limit on bytes would have to
allow the largest honest login, 16,384 times over. Instead a connection takes another place for each 4 KiB that it sends.

We then put 30,000 terminals from one address on three nodes of 1,024 MiB, and killed the leader. With and without TLS, none was
evicted or refused. After its login, all that a connection pays for this is one branch at each read of the socket.

## Queues are shared out by address

The reviewer's 3,000 half-finished logins did no harm. But [challenges take turns](overload.md#30000-logins-at-once) of up to 4 ms,
in one queue, and with 8,300 of them from six processes a terminal could not log in within 8 s. Now each address has one place
in that queue, and beside 16,000 a login took 0.14 s. TLS handshakes take turns in the same way, at 2,000 a second.

That pace alone left the flood costing 11 s of CPU, over 1 ms a handshake. `perf` showed P-384 again: [the certificates](tls.md)
no longer used it, but the key exchange did. Without it a handshake costs 0.12 ms, for honest terminals too.

A wrong password holds up the *next check* from its address for 250 ms. We did not delay just the refusal, as a guesser need not
wait for it; nor lock accounts, as anyone could then lock out a port's terminals.

The first administrator needs nothing from the catalog, and so did not wait for it. Making it always wait would add up to a second
to each of its logins during a partition. It now waits until it has once logged in from that address, and never on loopback.

Three of these defences had [holes of their own](unauthenticated-callers.md).

## Left as it is

- A stranger who shares an address with honest callers, or has thousands of addresses, can still delay or displace them. Some 240
  connections that keep sending a wrong password would make that same user's logins from that address time out.
- The limit on guesses is each node's own, and each address's.
- A place is cheaper than the worst that fits in it. With 15,400 logins padded to just under 4 KiB and never finished, an idle node
  held 639 MiB: within its budget, but not within the connections' quarter of it. Charging more would evict honest crowds sooner.
- Handshakes on the peer and admin ports are not paced. They run on one thread, so a flood takes at most a core.
- A peer that says one thing and then falls silent keeps its connection. It has a node's key, and [can do worse](../docs/security.md).
- `status` and `page` with `--cluster` use plain HTTP. That flag exists for nodes that were told to do without TLS.
