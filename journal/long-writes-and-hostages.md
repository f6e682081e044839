# A long write holds only its keys, or gives way

**The problem.** A long write that met a conflict ran again with the site to itself, for up to a second. A looping
`INSERT ... SELECT count(*)` took its port's booking p99 from 48 to 301 ms.

| option | for | against |
| --- | --- | --- |
| Commit it in the past, where its reads still held | Nobody waits. | Marks and views have promised that nothing more commits there. |
| **Hold the keys that it read** | Writers of other rows never notice. The run is checked as before, so it adds nothing to prove. | It cannot keep other sites' writes out. And a count of all bookings reads every key that bookings write. |
| Refuse by the number of conflicts that the first run met | No write ever waits. | One client in a loop makes hundreds of conflicts, and would be one hostage. |
| **Refuse by the number that wait** | It counts the harm itself. | Those have waited 25 ms by then. |

So both are used. A hold is tried once, if the run reads only the site's own rows and needs no fence. Otherwise, or after another conflict, the run gets
the site as before. Either ends in `57014` once 16 writes wait and 25 ms have passed. For 5 s after that, a run that met 16 conflicts, or needs the site, is refused without
a try. `tidemark.hold_writes` and DDL are exempt, as are a node's own programs, such as the batches of an index build.

One node with 400,000 records and 2,000 transactions a second, beside a client that loops. One run of 8 s each, both builds at the same time on a
machine with a load of 75, so only large differences count. Booking p99 in ms, and the long writes that committed and were refused:

| the loop saves a count of | before | after |
| --- | --- | --- |
| nothing | 19 | 24 |
| all bookings | 219; 13 and 0 | 62; 0 and 19 |
| the slots of the 1,000 quietest voyages, which get a tenth of the writes | 155; 19 and 0 | 116; 11 and 6 |

In the simulator, a write to a row that the long one has not read takes under 30 ms during a hold of 400
(`a_long_write_that_meets_a_conflict_holds_up_only_...`).

**A surprise.** A shorter long write that reads the same hot row now commits during another's hold, since nothing changes its rows meanwhile. Two scripts
that needed a write to queue had to be given a queue that takes the whole site.

**Left.** Up to 15 writers can still wait for a second, a fifth of the time, as in the last row. A long write that reads a copy, or writes early rows from late ones,
still takes the whole site until 16 wait. Index builds, loads and backups beside bookings were not measured.

A write that waits for a stalled clock keeps its memory for its 2 s, so a queue for memory moves by one write in that time. With a pool of 2,000 bytes, one simulated write waited
32 s, which was 58 ms over the checker's limit. Refusing such waits at once would mend it.
