# Holes in our own defences

**The problem.** Five attacks worked at 6632af8 without a credential, or with only a copy of one node's folder. Three of them
went through what [the first review](attack-review.md) had added. We knew from scripts that stage each on a real cluster.

| attack | cause | change |
| --- | --- | --- |
| One TLS handshake stalled a node's main thread for 10 s. | The verifier searched for a path through 400 made-up intermediate certificates. | Our authority issues none, so the verifier is shown none. The calling side had the same hole, open to whoever answers at a peer's address. |
| 64 silent connections, each from its own address, closed the admin port. | Among addresses with equally many connections the highest address lost, even if it had just come. | Among equals, the oldest connection goes. |
| One address stopped all TLS logins, for long after it had gone. | A caller reserved a start time and then slept. If it was evicted meanwhile, the reservation stayed. | Nothing is reserved: a start is counted when it happens, and only once the whole ClientHello has come. |
| 500 calls filled the log with the caller's own text. | The TLS library's warnings were passed on. | Only our own crates log. A list of libraries to silence would have missed the next one. |
| A node's folder held the first administrator's password. | Nodes and operators shared one kind of secrets file. | A node gets a SCRAM verifier, and digests of the two tokens. |

## What we removed

Password challenges used to pass through one queue for the whole node, 4 ms each at most. It was there for
[thousands of clients on the node's own machine](overload.md#30000-logins-at-once), but it let 250 addresses that never answer hold every
other address to one login a second (by arithmetic; we did not stage it). Clients on one machine have one address, so the queue
for each address does that job alone. The shared one is gone.

We saw no change in the speed of logins. 30,000 of them, from one address to three nodes, took 12.6 and 12.1 s before and 8.6 and 11.4 s after; with TLS,
32 and 48 s before and 56 and 29 s after. None failed. The clients were Python's and the machine's load was near 90, so these
figures would show only a gross change.

## Simpler designs that we did not take

These were reasoned about, and not built.

- **Evict the oldest connection, whatever its address.** One caller that connects 1,000 times a second would then end every peer
  handshake that takes over 128 ms, which is every one between distant ports.
- **Drop the limit on handshakes, and run all logins on one thread.** That bounds the CPU with no arithmetic. But one address could
  keep 16,000 handshakes in that thread's queue, which at 0.12 ms each is 2 s for every step of an honest login.

So the division by address stays, and [the claim](../docs/security.md) is smaller: it holds against a few addresses, and
says what many can do.

## What is left

A node that has been taken over can still change the schema of every site, because any site's stream may write it. The guide used to
imply otherwise, and now says so.
