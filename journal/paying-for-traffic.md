# Paying for traffic, not for edges

**The problem.** Each copy edge carried about 84 messages a second at any load: 15,100 on dense, and 127,000 among 100 ports. Each woke a leader, which
then looked at all its neighbours several times. The simulator's `freight --messages` counts 11,518 packets and 3,640 pings a second on dense, and
real nodes had counted 11,600 and 3,600, so the counts below are the simulator's.

## What the messages are for

| message | who needs it | how often |
| --- | --- | --- |
| The early mark and postponed fences | Every holder's present, and turns | Once a phase |
| The late mark at a phase's start | Turns, and answers that wait for holders | Once a phase |
| Late marks in between | Readers: a quote that follows its terminal's booking waits for the mark that covers it | The more the better |
| The summary mark | Every holder's present. A sell-out waits for it | With each late mark, however long the step |
| Pings | Proof of contact, detours, and the wait for holders | Every 100 ms, or 50 for some slack |

## What changed

- **A step for every four writes** (`lanes/pace.rs`), between one a phase and one every 25 ms. Any one write, or any update from a partner, used to
  bring 2 s of 19 ms steps, so 50 transactions a second kept the whole world busy.
- **The lead is rounded so that the early clock moves as a step ends.** One packet takes both marks. It costs replans 7 ms on dense.
- **A ping goes in the same write as a packet.** That needs no new message: both leave in one poll. Alone, pings go every 100 ms.
- **A poll looks only at holders with news.** A queue of due times was the first idea. But all holders fall due together, at a step or a beat, so a set is enough.

## Measured

In the simulator, one run each. A burst is what a server writes to one socket at once. Times are in ms, as p50/p99.

| | bursts a second | packets | pings | booking | replan | age of `sailings` copies: mean, most |
| --- | --- | --- | --- | --- | --- | --- |
| dense, 6,000 writers a second: before | 15,127 | 11,518 | 3,640 | 3/6 | 413/530 | not taken |
| with pings every 100 ms | 8,219 | 7,535 | 2,031 | 3/6 | 434/552 | |
| as it is | 10,487 | 7,522 | 4,411 | 2/4 | 418/529 | 55, 128 |
| 100 ports of one node, 2,750 writers: before | about 127,000 | | | | | not taken |
| as it is | 49,305 | 37,569 | 34,628 | 1/2 | 768/1,081 | 146, 385 |

The quicker bookings come from the new cadence of entries. By calculation, a busy port's copies are 2 ms older on average, and a quiet port's 38 ms on dense and
90 among 100 ports. [A later entry](a-hundred-ports.md) has the CPU of real nodes.

The floor is two packets a phase on each edge: 3,800 a second on dense, and about 13,000 among 100 ports. What stands between:

- On dense, quotes' need of fine steps.
- Among 100 ports, pings. A write's proof lasts 450 ms whatever the planned round trip, so a link of 350 ms needs 40 a second each way.
- At each poll `Following::watch` still looks at every writer that the site follows, and each entry's view copies every inbox. They were 7% and 9% of the simulator's time at 100 ports.

## Options that were left

| option | why not |
| --- | --- |
| Steps of 48 ms at any load | It halves the packets again. But a quote's p99 is about the mean wait for a mark less 22 ms, so it would go from 41 to about 55, past its target of 50. |
| A reader asks for the mark | That is a round trip, against a link and half a step. |
| Relays merge their children's marks | All sites step at the same instant, so a relay must hold a mark for up to a link to merge it. And most late streams go direct, since relays would age them. |

## What went wrong

- **Pings every 100 ms under load lost the slack that two scripts rely on.** A port that suddenly became 190 ms slower delayed bookings by 56 ms, and
  a second detour came too late. So two sites ping at every beat while 30 writes a second need one of them, or while their way is a detour.
- **Pulling the beat forward to meet the marks** worked for steps that divide 50 ms and for no others. Each packet now takes a ping along if none has gone for 40 ms.
- **Replans became slower** by the longer wait for the holder's next ping. A holder now pings at the next beat when its reads pass a write that is awaited.
