# A fill, a reseed and a check outlast their leaders

Each kept its place only in its leader's memory. A fill of 90 million rows needs 53 minutes, so it ended only if one leader lasted that long.

## Who keeps the place

| option | verdict |
| --- | --- |
| The writer logs it now and then | It needs the holder's word first, adds entries to a log that bookings use, and is wrong once the holder goes back to an older disk. |
| The holder works it out from its rows | It cannot. The scan skips most rows, and a reseed mixes them with the stream. |
| Scan the first part again, for later versions only | That saves the line, but not the scan, which is most of a reseed. |
| **Each chunk carries a bookmark, which the holder logs with the rows and says back** | Chosen. It is exactly as durable as the rows, and a holder that goes back takes it along. |

A check changes nothing, so its bookmark goes to the site's members, five times a second, as that of a pass in the background already did. The two now share one.
A new leader uses it only when the command asks for the same check, so that an old one can never release a kept copy.

## Why the rows are right

A resumed job is the same job on another member, so the question is what differs between members, or between what was sent and what arrived.

- **Chunks that are still on their way.** The first chunk of an attempt names the one that it resumes, and is taken only if that is still the holder's last. Otherwise the writer hears of the later one, and tries again.
  My first design numbered attempts by term and base alone. On paper, a late chunk of one attempt could then follow the first of the next, so each now has its moment too.
- **Pieces.** A reseed's place in the stream is exact, to the item, and the holder keeps its open stages. The scan's place is that before the step, so a long value may come again. The holder first drops its pieces, also on the shelf.
- **Tails** are in memory only. No bookmark is given until they have been sent, and it lists the copies that they served.
- **A writer that has gone back.** The bookmark has its last record and that record's tenure.
- **A holder that has gone back** to the middle of a reseed which later ended. The stream after its bookmark is then gone, though nothing says that it was cut short. `Outbox::has_gone_back` tells.
- **Bales.** Each member cuts them at other receipts, so a place among them means nothing elsewhere. I first let the scan go back to the start of them, but a day of ids is as large as the table.
  Positions will not do either, since a late bale may have an early receipt. So the receipts go in up to eight *slices* of their keys, each of which reads all the bales again. A new leader repeats one slice at most.

A reseed that finds few rows closes a chunk every 100 ms, or it would leave no bookmark for minutes.

## What else the tests showed

Changes of the *holder's* leader lost no progress, but each cost a second's wait for the repeat, and in one test the writes then outran the reseed. The window now goes out again at once.
[A dropped chunk](bugs/reseed_waits_after_each_backlog.md) cost the same.

The simulator's checks cannot follow a whole site back to an older disk, so those cases have scripts on real nodes. One showed that an attempt which resumes the right chunk can still have too early a term.

Bookmarks are sent from format 13, since an older member would take a resumed chunk for a new beginning. At first a holder also refused them below that format.
A seed with a small stream found the deadlock: a new site takes its format only with its first rows, and those may come by a reseed.
