# A load that was resumed at a restored cluster skipped rows

**Found by** an independent test of loads.

**How it showed.** It skipped 30,000 of 35,000 rows, and exited with 0.

**Cause.** The progress file knew a table by an identity that `restore URL` keeps, and then only counted rows.

**Fix.** The file names its cluster before anything is sent, and another is refused. And the load asks the site for the request id of each batch that the file calls loaded. Only one that is over 23 hours old is taken on trust, and only if the file names the cluster.

**Siblings.** A file of format 12 names no cluster, and goes by the request ids alone. If those have expired, the load prints a line by which the operator vouches for it. Asking also finds a site that has gone back to an older disk within those hours.

**Cost.** A resumed load makes one round trip for each earlier batch.

**Test.** `tests/defects/recovery/load_skips_rows_in_restored_cluster.py`, and `tests/defects/recovery/load_trusts_notes_of_another_history.py`.
