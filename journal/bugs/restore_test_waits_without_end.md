# `restore_until_gives_ids_again.py` waits without end

Class: test

**Found by:** one run of the scripts on a loaded machine, which ended it after 900 s with no output.

**How it showed:** its folder was left. During the `apply` on the restored cluster, B's only node logged an orderly stop, 0.4 s after its start. Only SIGTERM and SIGINT lead to that.

**Cause:** `apply` needs every site, and without `--timeout` it waits for good, as it should. The signal's sender is unknown. `apply` signals only nodes that join, move or have left, and
B was none of those. `down` goes by the folder, and would have stopped A too. 32 more runs passed.

**Not fixed,** since the cause is unknown. The script now gives `apply` a limit, and so fails sooner, with the name of the site that is awaited. Other clusters were being started and stopped on that machine.

**Cost:** none.

**Test:** the script itself.
