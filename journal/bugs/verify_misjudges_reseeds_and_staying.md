# `verify` could not judge a reseed, or a cluster with `leave_behind = false`

**How it showed.** With `--beside` it stopped at the `55T04` that follows a reseed, and reported false anomalies. With
`leave_behind = false` it failed a sound cluster on freshness.

**Cause.** It expected every copy to have its whole feed, and every site to go on without a lost one.

**Fix.** With `--beside`, a site that is not a fragment's only writer may answer `55T04`, and its feed is judged from there on. A run that
makes its own faults still accepts no gap. With `leave_behind = false`, only reads and local writes must go on while any site is out of reach.

**Test.** `tests/defects/disks/verify_misjudges_reseeds_and_staying.py` and
`a_site_that_stays_with_a_lost_one_may_grow_old_but_must_commit_its_local_writes`.

**Cost.** If every member of a group was reseeded, no node has that group's whole feed, and the tags and the counters are not run again.
That once passed with "no anomaly". They now show as `SKIPPED`, and `--judge` exits non-zero (`a_replay_that_lacks_a_whole_feed_is_reported_as_skipped`).
