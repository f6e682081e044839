# Detours round a cut link

**The problem.** A write needs an echo of a ping from each eager peer, and pings only went direct. So on dense one cut link refused 14% of
all bookings, and the 16 links between Asia and Europe refused 52%, although every port was still two hops from every other.

**The budget.** A peer is silent 450 ms after its last echo, and looking for a detour must not put that off. Pings come up to 100 ms apart,
so 125 ms go on noticing. That leaves about one round trip of the detour, and no time for a handshake.

## Finding the way

| option | why not, or why |
| --- | --- |
| Pings say which links are down, and the sender picks a relay without trying it | A trial of this refused nothing on dense. But it has one relay, which must be a neighbour of both ends, and left 5% refused on cluster. |
| Flood the state of links, or a call | It finds every way. But a lost port is sought for as long as it is lost, at 10,000 messages a flood among 100 ports. |
| Path vectors in pings | Each relay keeps state and searches in turn, and searches keep each other alive. |
| The sender probes whole ways, each one link longer than a way that works | Chosen. Relays keep nothing, pings are unchanged, and a search for a lost port costs 40 tries a second at any size. |

To fit the budget, a leader takes the way by which the *other's* probe came, and does not wait for the echo of its own. It then
pings at once and sends its stream again from where the holder last stood. Waiting for the holder to report the gap would cost another round trip.

A probe comes back the way it went, so each link of a detour must work both ways. TCP needs that anyway.

While there is a detour, every message goes both ways. Sending only by the detour would save bytes on a link that is dead anyway,
and would make each false suspicion delay marks that bookings wait for.

## Keeping the relay honest

| option | why not, or why |
| --- | --- |
| Tunnel a TLS connection through the relay | No new cryptography. But it takes four round trips, about a second, and would be in the server, where the simulator cannot run it. |
| Sign each message with the node's certificate | It reuses the notary. But any port could then read rows that it has no copy of, and each message would carry a certificate and cost a signature. |
| A NaCl box, between keys that last as long as each process | Chosen. A probe carries the sender's public key, signed once by its certificate, so agreeing on keys takes no round trip of its own. |

A box has one key for both directions, so the sender's id is inside it. There is no counter against repeats, since the protocol
already takes messages that are lost, repeated or late. A relay that lies can attract a detour and drop it, which leaves the two ports where they were without one.
The relays of the *plan* are another matter: they cut packets down for each holder, and are still believed.

## What went wrong

- **A port that became 100 ms slower took detours**, since a sudden delay looks like a cut until the next ping comes. They lasted 5 s, and in
  `hot_rows_read_and_written_round_a_cycle_starve_nobody` a standing fence then lapsed, in 12 seeds of 12. No answer was wrong. We guessed that
  sending the stream again did that, but it lapsed without, and we did not find why.
- **The first cure was to take no detour while the other's pings still came.** That is just how a one-way cut looks from one end, and writes were
  then refused. What stayed: a detour whose link answers within 450 ms ends at once.
- **Three scripts that hold back pings stopped working**, because the pings went round. Such scripts, and cuts between two of three sites, now
  also drop detours: `Fault::Cut` and `tap` in the simulator, and `fault partition --no-detours`. Nothing else in them changed.

## Measured

**Detours have not been measured on real processes at this size.** The target is under 0.5% of bookings refused. These are the shares
without them, at `d723344f`: one run each, with 42 nodes on a busy machine, 2 million records, 3,000 terminals and 3,000 transactions a second.

| what is cut | dense | cluster |
| --- | --- | --- |
| One link: SGSIN and CNSHA on dense, SGSIN and NLRTM on cluster | 14% | 21% |
| The same, one way | 10% | 19% |
| The same, down and up for 1 s each | 6% | 8% |
| All 16 links between Asia and Europe | 52% | 48% |
