# Seen or suspected, and not yet settled

This is the place for what has been seen or suspected, and has no script yet. The open bugs that have one are in the [README](../README.md#known-issues).

- **A garbled message from its own site can stop a node as if its disk were foreign.** `cargo run -p tidemark-fuzz --example fuzz -- peer 1 10075`, at about `e2cd1c86`,
  ends with "its rows and its log come from different clusters". A new log keeps the first id that it is given, so a garbled id is the likely cause. It was not traced.
- **Two scripts of `many_ports` (slow disks; the last way cut) failed when only the order of the simulator's random draws changed.** The order was put back, and they were not traced. The later fixes of a detour onto a dead way and of a slow log may be their cure.
- **With `outages = "carry"`, a block lost three times with no fault** (`simulate --carry --seed 1766` near `de9fcf27`). The later fix of the last try's fence may be its cure.
- **The simulator seals a busy site's entries 2 ms apart, and real nodes 4 ms.** It should draw both.
- **One of 15,000 seeds at `7c3033ae` fails in a way that is not mended.** It seems to be the check's own error:
  - `--carry` 910002119: a change of the schema took 4.3 s, with a limit of 4.1. Two changes of placement took numbers in the control log meanwhile. By the code, each such number
    gives a queued change a new deadline, as another change of the schema does, and the check counts only those. The loss of power came after its position was fixed.
- **From a reading of the continuous backups, none of it run:**
  - A port that is cut off while its own change of the schema is undecided goes on saving, but proves no later position. If it is then lost, those writes are in its segments, and no command reads them.
  - If a second port is lost after the first one's rows are gathered and before its backup is loaded, that load is skipped. `retire` says that it accepts those rows as they are.
  - A [copy of a cluster](bugs/copied_cluster_spoils_backup.md) that runs while the first is stopped begins chains of its own, as a site on old disks would. A restore then takes each site's newest.
  - A restore takes the newest base by its name. If a part of that is damaged, it does not try the base before, although that and its segments may still be there. Pruning reads no part of the base that it keeps.
- `bench --style orm` and `locking` count stale plans under faults. A block that writes nothing commits at its snapshot, so it may use an old plan. Leaving those out was undone, since a short run then had none to judge.
- `progress_bounds` once timed a hand-over after a one-way cut at 25.9 s, at `578ce9c6`, with a load of over 200 on 32 cores. Its own loop gives up after 10 s, so the script too had stood still. Five more such cuts took 1.5 to 1.7 s.
- **Two recorded checks still fail now and then**, for [causes that are known](last-check.md#what-failed): `operators_day` reloads nodes in a random order, and `turmoil.py` lets a live handover turn into a loss.
- From a rotation's step `switch` on, nodes log that they cannot dial the stolen node, although it may lead its site until `shut`. Their open connections to it go on. What a broken one costs then was not tried.
- One sampled booking was counted as using a replaced plan with no fault, in [an overloaded `locking` run](past-runs.md). It may be a block that wrote nothing, as above.
