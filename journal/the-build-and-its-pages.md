# Huge pages and the compiler's settings gain nothing

**The problem.** A node's profile is flat, and its code runs cold. [The guided build](guided-build.md) saves 11 to 14% of the CPU by the layout of that code alone, so we hoped that the plain build could have part of it.
[Huge pages for the code](inside-a-site.md#huge-pages) had been merged for a gain of 5 to 17%, from runs in which they always came last. They cost the workspace's only unsafe call.

## Each by itself

Four builds of `5578debd` on one quiet machine with 32 cores, six times each, forwards and backwards in turn: `bench dense --warmup 5 --seconds 6`.

| build | CPU for a transaction, µs | median | booking p99, ms | code and constants | building, four at once |
| --- | --- | --- | --- | --- | --- |
| plain, with huge pages | 696, 635, 654, 696, 652, 647 | 653 | 8.1 to 11.8 | 85 MiB | 436 s |
| without them, and not aligned | 656, 668, 647, 648, 628, 636 | 648 | 7.4 to 8.9 | 85 MiB | 434 s |
| one unit of code generation for each crate | 645, 625, 636, 643, 649, 636 | 640 | 7.7 to 9.3 | 69 MiB | 700 s |
| the same, at level 2 of optimisation | 669, 692, 637, 634, 644, 658 | 651 | 7.5 to 11.0 | 66 MiB | 686 s |

The skeleton in C, with a log thread as Tidemark has, took 250 to 263 µs beside them, and its writes 1.5 to 1.8 ms.

Huge pages were also timed on `world`, where they had seemed to gain most. These are builds of `56896e5f`, three times in turn, on a host that withheld up to 27 core-seconds from a run.

| | cores at 50 a second | µs at 25,000 |
| --- | --- | --- |
| with | 4.9, 4.2, 4.3 | 1,038, 1,094, 1,072 |
| without | 4.3, 4.2, 5.2 | 1,048, 993, 1,041 |

## What we chose

**Huge pages are taken out.** The earlier gain was probably the order of the runs. One unit saves 2%, which is within the plain build's spread, and takes 60% longer to build, so it stays out too.

A stored order of the hot functions was not tried. It would mostly save pages, and huge pages have shown that pages are not the cost. So the guided build's gain probably lies inside the functions, and only a profile gives that.
