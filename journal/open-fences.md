# Leaving a fence open while nobody upstream needs a turn

**The problem.** A crowded fragment's writers wait for a tide, half a period on average. That wait exists only to give a turn
to transactions upstream that read the fragment *and can write*. If only reports and quotes read a copy, the user should
have made it a report copy, but may not know, and the same copy may be read by writers on some days only.

**The idea** is the first on design.md's list of things not tried. Holders say in their pings which fragments their writers
have read in the last 30 s. While none has, the standing fence stays open: its writer commits at once, and postpones it only to
its own clock. The two rules are untouched, since only the choice of tick differs.

42 nodes on one 8-core virtual machine, 6,000 transactions a second, one run of 5 to 8 s each; times in ms:

| mix | | write mean | write p99 | under 10 ms | quote p99 | age of copies, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| freight (the bookings) | tides only | 44.1 | 128 | 32% | | 198 |
| | open fences | 43.6 | 124 | 32% | | 215 |
| quotes and cancellations only | tides only | 39.9 | 113 | 38% | 2.0 | 203 |
| | **open fences** | 5.6 | 13.5 | 95% | 72 | 250 |

**Kept.** It does nothing for freight's own mix, where bookings read every partner's rows, and costs nothing there either. Where it
applies, writes become local. The quotes' p99 rises in that case. The likely cause, not confirmed: a terminal that has just written now comes back
within the round trip, and its next read must wait for the copies to pass its own write.

The other price is paid by the first writer upstream to read an open fragment: it waits one more round trip for the fence to
close. Counting only reads that were actually *blocked* was rejected on paper. A transaction notes only the first fence in its way, so the
others would look unwanted, open, and close again for ever.

**What it hid.** A write behind a standing fence needs recent proof that its peer is there, and an answered ping was taken for that. But a leader
whose followers have died goes on answering until it steps down, 0.4 to 0.8 s later. `verify` saw three writes commit a second after their peer had
lost its majority, where 500 ms is promised; no answer was wrong. A script with an open fence shows it at once. An answer now says how long before
the ping its sender last heard from a majority, and proves only that much.
