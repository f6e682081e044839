# An emptied site took format 11 in a cluster of format 10

**Who found it.** An independent test of receipts.

**How it showed.** A site with empty disks started on the new program among nodes of `d253b174`. It shut them out, they were told to upgrade, and its folder refused the old program.

**Cause.** A site with no data took itself for one of a new cluster, and named the format in its first event.

**What failed.** One attempt named the format in a second event, once all the others had confirmed that the site was new, and each had said in its ping that it was new too or had that format in force.
That worked beside real nodes of `d253b174`. But at least four of the simulator's staged tests failed with it: two of `gatherings`, where a restarted site still had its tail, and two of `many_ports`.
They pass without it, so it was undone. The likely cause, not confirmed, is that it shifts the start of every simulated run.

**Fix.** The same offers in the pings, but the format is named in the very entry with which the site begins its work. So there is no further entry and no further save,
and no moment at which a site is neither new nor in format 11. A restored cluster offers only its backup's format.

The two tests of `gatherings` failed with this too, and were themselves wrong. They restarted a site to rid it of its tail. But a crash loses a random part of the store, and the replay of the log then
makes the tail again, so they passed by the luck of the draw. They now also let the tail age out, and demand the same as before.

**Cost.** A byte in each ping. A new cluster with a leader on the old program begins in format 10.

**Test.** `tests/defects/takeover/emptied_site_takes_new_format.py`.
