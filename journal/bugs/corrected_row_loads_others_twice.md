# Correcting a row made a resumed load repeat others

**How it showed.** A bad row was made shorter, as the manual allows. The load then exited 0 with thousands of rows twice.

**Cause.** A batch ended at 1 MiB, and its request id came from its contents. The correction moved the bounds, so batches that had
been loaded got new ids.

**Fix.** Each batch's range of rows is written durably to the progress file before it is sent, and a later run cuts the file at
the same rows (`load/batches.rs`). The request id is made from the range, so a site takes at most one version of those rows.

**Test.** `tests/defects/backups/corrected_row_loads_others_twice.py`.

**Cost.** One sync of the progress file for each batch. Its format is new, so a load that an earlier release began cannot be
resumed.
