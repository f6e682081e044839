# An emptied site took format 11 in a cluster of format 10

**Who found it.** An independent test of receipts.

**How it showed.** A site with empty disks started on the new program among nodes of `d253b174`. It shut them out, they were told to upgrade, and its folder refused the old program.

**Cause.** A site with no data took itself for one of a new cluster, and named the format in its first event.

**Still open.** One attempt named the format in a second event, once all the others had confirmed that the site was new, and each had said in its ping that it was new too or had that format in force.
That worked beside real nodes of `d253b174`. But at least four of the simulator's staged tests failed with it: two of `gatherings`, where a restarted site still had its tail, and two of `many_ports`.
They pass without it, so it was undone. The likely cause, not confirmed, is that it shifts the start of every simulated run.

**Test.** `tests/defects/takeover/emptied_site_takes_new_format.py`, which is expected to fail.
