"""If wide rows follow narrow ones, `backup` holds up to 4,096 of them in memory twice over, and dies where that is more than it has.

Class: crash
Promise: docs/backups.md: "Only the disk bounds its size". A table whose newer rows have a scan of 2 MB needs about 18 GB.
Cause: `Pages::advance` in crates/tidemark/src/commands/backup/pages.rs sizes a page only by the rows of the page before. The fall-back in
  `take::run` waits for `54000`, but the node puts a large answer on its disk and sends it all. `Reader::rows` collects the whole answer.
Right outcome: the backup is saved within 256 MiB, as it is in the control, whose rows are the same but with the wide ones first.
"""

import os
import resource

from defaults import cluster, connect, not_staged, sql, tidemark, verdict


def cap():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_DATA, (256 << 20, 256 << 20))


def back_up(first_wide):
    with cluster("[sites]\nA = 1\n") as (folder, sites):
        connection = connect(sites["A"])
        sql(connection, "CREATE TABLE bills (port text, id int, scan text, PRIMARY KEY (port, id))")
        sql(connection, "INSERT INTO bills SELECT 'A', g FROM generate_series(1000, 6499) g")
        for first in range(first_wide, first_wide + 150, 30):
            sql(
                connection, f"INSERT INTO bills SELECT 'A', g, repeat('x', 1000000) FROM generate_series({first}, {first + 29}) g"
            )
        few_threads = os.environ | {"TOKIO_WORKER_THREADS": "2"}
        done = tidemark(folder, "backup", f"{folder}/../backup", preexec_fn=cap, env=few_threads)
        if done.returncode == 0 and "5650 rows" not in done.stdout.replace(",", ""):
            verdict(True, f"the backup does not have each row once: {done.stdout}")
        return done


if (control := back_up(0)).returncode:
    not_staged(f"the control failed: {control.stderr}")
done = back_up(10_000)
verdict(
    done.returncode != 0,
    f"with 150 rows of 1 MB after 5,500 narrow ones, backup exits with {done.returncode}: {done.stderr[:80]}",
)
