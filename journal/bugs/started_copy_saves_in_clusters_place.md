# A started copy of the data folders saved in the cluster's place

Class: loss

**How it showed.** An up-to-date copy of a stopped cluster was started for a rehearsal, and `restore` then gave its rows.

**Cause.** Its log went on from the backup, as that of a cluster does which has moved.

**Fix.** [A folder notes where it lives](../saved-writes-are-given-up-only-on-request.md#who-may-save), and elsewhere saves only after `tidemark backup --resume`. That replaces the chains which a copy could "adopt".

**Test.** `tests/defects/backups/started_copy_saves_in_clusters_place.py`, and a unit test in `archive/src/origin.rs`.
