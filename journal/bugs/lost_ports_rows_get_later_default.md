# `retire --backup` gave a lost port's rows a default that they never had

**How it showed.** After a backup, a column was added with the default `'unpaid'`, and its default was then changed to `'paid'`. The port was lost, and its rows came back as paid. With the default dropped, as Django does,
they came back as NULL. And after a column had been widened from `integer` to `bigint`, a row of over 1 MiB stopped the command with `08P01` each time.

**Cause.** The rows are loaded by a COPY that leaves the newer columns out, so those got the present defaults. A long row is sent in binary, and was encoded with the types of the backup.

**Fix.** In a COPY under `tidemark.restoring`, a column that is left out gets the value that older rows read as (`Insert::absent`). The types are taken from the cluster. So is the need to turn on `tidemark.accepts_ids`.

**Test.** `tests/defects/placement/lost_ports_rows_get_later_default.py`.

**Cost.** None. A table that has been made anew or rewritten, and is matched by name with `--other-cluster`, does not know what its columns were in older rows. Such a column gets its default, or NULL if another has been added since.
