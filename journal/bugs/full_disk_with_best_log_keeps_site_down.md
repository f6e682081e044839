# A full disk that had the best log kept a restarted site down

**How it showed.** A site of three was killed under load, and one node came back on a disk that refused writes to its log too, as a
copy-on-write file system can. That node stayed a candidate, and the site had no leader until there was room.

**Cause.** After a census only the best log can win, and a candidate asked for votes only once its own was synced.
[The earlier fix](one_full_disk_keeps_restarted_site_down.md) dealt only with a store that had no room.

**Fix.** A node that has yet to be admitted, and whose full disk has finished no write for three heartbeats, asks without that sync
(`stands_without_sync` in `consensus/src/ready.rs`, which says why that is safe). It passes its entries on, and hands over. Votes for
others, and acknowledgements, wait for the disk as before.

A full disk also counted towards the majority of voters for whose admission a restarted node waited, though it could save no vote and no
entry. So one full disk and one restart stopped a site of three. Such voters no longer count there, and the node takes a census instead.

**Test.** `a_restarted_site_goes_on_although_the_disk_with_the_best_log_takes_no_write` and
`a_restarted_node_does_not_wait_for_a_majority_that_needs_a_full_disk`.

**Cost.** Such a restart takes two more elections. If that node loses office before the others have its entries, it [now stands again](bad_disk_beside_restart_keeps_site_waiting.md).
