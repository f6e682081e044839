# `retire --backup` loaded another cluster's rows

**How it showed.** It was given the backup of a cluster with the same names, loaded those rows as the lost port's, and said nothing. It then refused the right backup, and advised `--progress`, which it does not have.

**Cause.** A backup did not say which cluster it was of. The advice was that of `load`.

**Fix.** The manifest has the cluster's id, and `retire` refuses another before it changes anything. A restored cluster has a new id, and may have no backup but the one that it came from, so `--other-cluster` lifts the refusal.
If rows have been loaded from one backup and another is given, it says how to start again.

**Test.** `tests/defects/placement/retire_takes_other_clusters_backup.py`.

**Cost.** An optional field in the manifest, and a flag. A backup of an earlier release has no id, and is taken on trust.
