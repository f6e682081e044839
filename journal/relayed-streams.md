# A relay cannot forge a stream

## The problem

A holder believed whatever the plan's relay said in a writer's name. So one captured node could change other ports' rows at every site below it.
Relays cut each packet down to what the sites behind them hold, so a writer cannot simply sign the bytes that it sends.

## The options

| option | why not, or why |
| --- | --- |
| Send direct whenever there is TLS | Every real cluster would lose the tree, and a writer's uplink would carry each row once for each holder. |
| Seal each holder's part, as a detour does | The same bytes as direct, since holders can no longer share a row. |
| Sign each row, or a tree of hashes | One proof serves all holders, but each pays for a public-key check on every packet. A relay could also leave a row out unseen. |
| **A tag for each holder, over its part alone** | About 10 bytes for each holder behind a relay, and rows are still shared. Leaving a row out breaks the tag. |

The tag is HMAC-SHA-256, cut to 64 bits, since a guess can be tried only on the holder. It is taken over the packet as it would be for that holder alone. So it does not depend on what else travels with it, and a relay that
merged many writers' parts into one message would need no key.

The keys of the detours' seals were the first idea. They need an exchange of certificates, and a public-key check for each pair of leaders. But a holder already pings its writer, over TLS or under a seal, so it just tells it a random key.
That adds about 20 bytes to the pings of the pairs that are relayed.

A holder takes no untagged packet from a relay in any format, so there is nothing to downgrade to. A relay of the last release would drop the tags, so writers send direct until format 12.
A writer of the last release finds its relays late, and goes round them by itself.

At first the holder just dropped a bad packet. A relay that spoilt only those with rows then stalled the stream for good, since the empty ones showed that it kept time. So they no longer count until the gap is closed.

## The cost

The writer encodes and hashes each relayed holder's part once more, and that holder once. Without TLS nothing changes. We have not timed it.

While writer and holder are at different stages of a change, they may disagree on the part. The holder tries both its placements, and otherwise the packet counts as lost.

## Test

`simulator/tests/promises/relays.rs`.
