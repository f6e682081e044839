# Backups, and replacing a machine

## One position at all sites

A port leases slots from its lane's pool in one transaction, but the pool is read at one site and the lease at another. A
backup whose sites differ by one transaction loses slots or sells them twice.

We did not build a copy of the data folders: their keys hold owners' numbers from the plan, so it could not be restored with
another port. The backup is statements and rows, read over the PostgreSQL protocol, and `load` puts them back.

| how the sites' blocks are opened | under six clients that lease from one pool |
| --- | --- |
| `tidemark.after` the same position | Pool and leases disagreed, by 2 to 4, in each of 3 runs of up to 30 backups. |
| `tidemark.at` the same position | They agreed in all 30 backups of each run. |

`tidemark.at` is a snapshot that waits where another would move back. Its pin is the one that any open block has, so nothing
new is replicated. The price is that the pin dies with its node, and the backup then starts again.

**Our first test could not tell the two apart.** It took one backup, and passed with `after` too. It now takes 30.

## Measured

Three sites and five nodes on one shared machine, a development build, 1,500,000 rows (74 MB) with a unique index, no other
clients; one run each.

| | seconds |
| --- | --- |
| `load` of the rows | 11.6 |
| `backup` | 1.6 |
| `backup`, with a node that it was reading killed after 0.4 s | 2.9 |
| `restore` | 12.5 |

The sorted rows of both backups, and of a backup of the restored cluster, had the checksum of the original file.

Later, on 14 ports with 6 million rows (118 MB) at 2,500 transactions a second, all on one 8-core VM: a backup took 2.4 to 5.4 s.
With backups one after another, booking p99 was 114, 122, 132 and 138 ms, against 108 to 115 without, and none was refused. The
machine had no core to spare. One of those backups was restored in 23 s into a cluster with a fifteenth port. A backup of that
had the same sorted rows, and at each port sailings, slots and bookings agreed.

## The schema's order

A default may call a function that reads a table, and functions may call each other. Rather than work out an order, the dump
declares each function with a body that only fails. Tables and declarations are tried until none is left, and then the bodies
replace them. Indexes come before rows, so that none has to be built.

## A machine at a new address

We guessed that the other nodes would have to learn the address first, and wrote a reload of the cluster file after each failed
call. The test passed with the reload taken out: the new node calls the others, and a connection carries both directions.
So we dropped it. The test replaces all six nodes of two sites in turn, under a writer, restarts no other, and counts every
write once. Only a snapshot takes a connection of its own, which is why the steps still end with a rolling restart.

We also followed the written steps by hand, on seven nodes with TLS and a million rows at 600 transactions a second: a leader killed
and replaced at another address, then the other five nodes of two sites restarted in turn. No site went more than 210 ms without a write, two
transactions lost their connection, and the invariants held.

## A backup that is known to restore

Outside tests made backups that passed `--check` and could never be loaded: a 17 MB `bytea`, a CHECK that looks at another table, and a
default whose function had been dropped. Another restore exited 0 with stubs in place of its upsert functions. The cause was that a restore
made the new cluster judge everything again, and took some failures for warnings.

Ordering the tables by their dependencies would not have been enough, since a row need not still pass its CHECK at all. A special mode that
switches checks off would be a way round every constraint, for whoever could set it. So the restore uses what PostgreSQL has for this:
tables are made bare, and after the rows come the defaults and `ADD CHECK ... NOT VALID`; functions are made with
`SET check_function_bodies = off`. The statements are taken apart at restore time, so the format is unchanged, and backups from 6632af8 take the
same path. DROP now refuses to leave a default, a check or a result type dangling, so a new backup cannot hold one.

Three more limits came up. Text doubles a `bytea`, so long rows go in binary. A batch of 1 MiB can have more than 64 MiB of index entries, so a
batch that gets `54000` is halved. And a row may be too long for an index that was added later, so that index is made after the rows.

`round_trip.rs` makes random schemas and rows, with awkward names and values, and compares every table after a restore. Seed 17 found a
mistake of this very change: after dropping such an index, the restore sent a whole batch again although half of it was loaded, because
it remembered only what earlier runs had done.

## A second review of backup, restore and load

It was made by someone who had written none of them.

- **COPY and `load` against PostgreSQL 15.** About 35,000 random inputs went to COPY and 2,000 to `load`, in text and CSV, with odd bytes, quotes, escapes, options, end markers and all kinds of line end.
  One [last backslash](bugs/last_backslash_changes_value.md) gave other values. What still differs changes no value: a header is skipped unread, even if it has bad bytes or an end marker; `load` takes some files whose line ends are mixed,
  or whose last line is an unended `\.`; COPY takes a NULL string with a quote in it; and we refuse a few things that PostgreSQL takes, such as `\.` after data.
- **Resuming.** In 35 loads into a table with generated ids, the command and nodes were killed, outcomes were cut from the progress file, and refused rows were corrected. Each row was there once.
- **The two cases of `ec4e27f8`** in `load_misreads_line_ends.py` only add to the script, and PostgreSQL refuses both files.
- **Dropped columns** (`96988ccc`). Rows whose large arrays had been dropped and replaced came back. A dropped value still counts toward a statement's memory when its row is updated,
  so with a budget of 512 MiB the ninth replacement of an array of 1,300,000 elements got `54000`. The node stayed within its budget.
- **`retire --backup`** had four faults: [a row that had moved](bugs/moved_row_returns_under_old_owner.md), [later defaults](bugs/lost_ports_rows_get_later_default.md), [request ids](bugs/backups_ids_come_only_with_its_rows.md) and [a renamed table](bugs/lost_ports_backup_skips_renamed_table.md).
- **Behaviour after a restore.** `round_trip.rs` draws no views, sequences, foreign keys or grants, and writes nothing afterwards. `tests/defects/backups/random_schemas_behave_alike.py` does all that, and compares the answers of the two clusters.
  It found no difference, also when the restore was killed dozens of times. Nor did 38 odd schemas that were written by hand, or sequences that were drawn dry after three restores under other cluster files.
- **A NaN's sign** is lost because rows are saved as text, and a client sees that only in the bits of a binary result. PostgreSQL loses it through text too, and so through `pg_dump`. In SQL all NaNs are one value, so it stays, and the runbook lists it.
