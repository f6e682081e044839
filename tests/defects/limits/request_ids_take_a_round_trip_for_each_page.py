"""Request ids go through `backup` and `restore` 2,048 to a round trip, and are restored one port after another.

Class: cost. A day of them is two hours for one far port.
Promise: docs/request-ids.md: ids survive a backup and a restore.
Cause: `tidemark.request_ids` gave one page a call (crates/sql/src/dump/requests.rs), and `send` waited for each batch
  (crates/tidemark/src/commands/backup/requests.rs).
Right outcome: a call gives many pages, many batches are on their way to each port at once, and every id comes back.
"""

import json
import threading
import time
from pathlib import Path

from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER, IDS = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n", 100_000
RESTORING = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%restore_request' || '_ids%'"


def calls_and_ids(site, name):
    connection, after, calls, ids = connect(site), b"", 0, set()
    while rows := sql(connection, f"SELECT * FROM tidemark.request_ids('{name}', '\\x{after.hex()}')"):
        after, calls = bytes(rows[-1][0]), calls + 1
        ids.update(row[2] for row in rows if row[2].startswith("booking"))
    return calls, len(ids)


with cluster(CLUSTER) as (folder, sites), cluster(CLUSTER) as (new_folder, new_sites):
    patiently(sites["A"], "CREATE TABLE t (port text, id int, PRIMARY KEY (port, id))", 60)
    for name, site in sites.items():
        for first in range(0, IDS, 10_000):
            ids = f"array_agg('booking {name} ' || md5(n::text)), array_agg(''::bytea) FROM generate_series({first}, {first + 9999}) n"
            patiently(site, f"SELECT tidemark.restore_request_ids('', a, b) FROM (SELECT {ids}) made (a, b)", 60)
    calls, count = calls_and_ids(sites["A"], "A")
    count == IDS or not_staged(f"A has {count} ids")
    must(folder, "backup", f"{folder}/saved")
    longest = max(len(json.loads(line)["ids"]) for file in Path(folder, "saved").glob("requests-*") for line in file.open())
    senders, is_over = {"A": 0, "B": 0}, False

    def watch(name):
        connection = connect(new_sites[name])
        while not is_over:
            senders[name] = max(senders[name], sql(connection, RESTORING)[0][0])
            time.sleep(0.01)

    watchers = [threading.Thread(target=watch, args=[name], daemon=True) for name in senders]
    [it.start() for it in watchers]
    must(new_folder, "restore", f"{folder}/saved")
    is_over = True
    [it.join() for it in watchers]
    restored = [calls_and_ids(site, name)[1] for name, site in new_sites.items()]
    verdict(
        calls > 5 or longest > 2048 or max(senders.values()) < 2 or restored != [IDS, IDS],
        f"{IDS} ids took {calls} calls, were saved {longest} to a batch, were sent by {senders} connections, and {restored} came back",
    )
