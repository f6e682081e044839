# A long report must not delay bookings

## The problem

Reads run on the client's own node, on threads apart, so we took this for granted and had not measured it.

All runs below are 42 nodes and the driver on one 8-core VM, with 6 million rows, at 2,500 transactions a second for 25 s. The
report joins all of CNSHA's slots to its bookings and groups them, which takes 1.3 s by itself. It is sent to CNSHA's leader, over
and over. Each figure is one run's p99 over all bookings. None was refused in any run.

## Reports that only read

| beside the bookings | booking p99, ms |
| --- | --- |
| nothing | 108, 112, 112 |
| one report at a time | 109, 114 |
| the same, between BEGIN and COMMIT | 115 |
| four at a time | 110, 117 |
| sixteen at a time, of which twelve wait their turn | 123 |

The machine's load average was 5 to 13, so what little there is may be a lack of cores.

## A report that saves its result

`INSERT INTO summaries SELECT ...` writes, so it must hold at its commit position. It first runs on another thread. Bookings
have changed its rows by then, so it ran again with the site to itself, for the second that this is allowed. That was too short. So
it stopped CNSHA and the ports that wait for it for a second, **and then failed**.

We already knew how long it takes, from its first run. Now a run that took longer than it could have the site is not given the
site. It gets one more run on the side, in case the first was slow only because its rows were on disk, and is then refused.

| beside the bookings | booking p99, ms | reports that failed |
| --- | --- | --- |
| nothing, with the new rule | 109, 113, 115 | |
| the report, saved; before | 835, 906 | 17 of 18 |
| the same; after | 116, 116 | 14 of 15 |
| a report on four busy voyages, saved; after | 449, 326 | 0 of 49 |

## What is left

The last row. A writing report that fits in the second still gets the site, up to a fifth of the time. That is the price of
promising that a transaction sent in one piece never fails for a conflict, and a bulk UPDATE of busy rows depends on it. So
the reference says to compute in one transaction and save in another.

Not tried: committing such a transaction at its snapshot's position, which the site's marks have already closed; and running
again only the part whose rows changed.
