# After a second loss, an idle port could not show the rows that it was handing over

**How it showed.** B handed over to A, and A was lost at `switch`. C was lost too, at once or before A's rows had been gathered. B had the last copy of its own rows.
`retire` refuses two losses, B refused every client, and `backup --without` failed at B.

**Cause.** A site that has handed over is idle, and refused every read, even of the catalog.

**Fix.** Until an idle site has erased its rows, an administrator can log in there, and read them after `SET tidemark.use_unaccepted_rows = on` (`has_kept` in `core/src/run/mod.rs`). Every other statement still gets `42501`.
`backup --without` does that by itself for each owner that it would otherwise leave out, if the other sites confirm that the idle one has written it. It saves the request ids too.
It names those rows as incomplete, since the heir may have begun to write them.

**Test.** `tests/defects/placement/second_loss_locks_idle_port_away.py`, which also restores the backup.

**Cost.** `tidemark.schema_state` has two more kinds of record while a site is idle. A query that names no owner now finds the rows of [any copy that can be salvaged](second_loss_locks_last_copy_away.md).
