# A request that was in a backup took effect again at the restored cluster

**How it showed.** A client repeated a payment under its request id after a backup and a restore, and paid twice (P73, X20).

**Cause.** A backup reads tables by SQL, and used ids are no table. Their keys have the serial number of the role, which is another in the new cluster.

**Fix.** `backup` reads each site's ids, inherited ones included, in the same block as its rows, through `tidemark.request_ids`. An id commits with its
transaction, so the backup has both or neither. `restore` writes them with `tidemark.restore_request_ids`, by the role's name, at the site of the same name or its heir.
Both functions are for administrators. A role with ids is made without LOGIN, and gets it once its ids are back, so a client that is still retrying cannot come in between.

**Tests.** `request_repeats_after_restore.py` and `restored_ids_keep_role_and_site.py`, in `tests/defects/backups`.

**Cost.** A backup has a new file for each site and a new field in its manifest, and grows by twice the size of a day's records. A restore writes them one site
after another. The records are in the store's own encoding, which later releases must go on reading. An answer over 8 MiB is left out, and its repeat gets `55T05`.
A restored id lasts for another 24 hours, and a write's repeat gets the position at which the id was restored.

**What it does not cover.** A backup of `a4fe59d` has no ids, and `restore` warns of that. `retire --backup` has [an entry of its own](request_repeats_at_heir_after_backup.md).
A backup `--without` a site has [what its groups' other members have written](backup_leaves_out_group_of_lost_member.md), as well as their ids.
That is true, and the backup says which rows it lacks (P114). Without the id, the rest of its transaction would take effect twice (P73).
After a repeat at the restored cluster `lastval()` answers, but `currval` gets `55000`, since the sequence is another.
