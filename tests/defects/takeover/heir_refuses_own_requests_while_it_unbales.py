"""During `retire --lost`, the heir refuses every new request with an id on its own rows, until it has indexed the lost port's ids.

Class: promise
Promise: docs/lost-port.md takes only the rows that the lost port could write out of use, and says that the heir "first indexes" the ids,
at about 4 s for each million. A healthy port whose applications give ids, as they are told to, sells nothing for that long.
Cause: the change that removes a lost port makes the heir answer for its ids at once, so `RequestId::uses`
(crates/executor/src/request_id.rs) traces every id there. `Run::baled_receipt` (crates/core/src/run/baled.rs) refuses with over
64 KiB of bales. The wait at Fill comes too late.
Right outcome: the heir's own requests commit throughout, as they do in the control, where the lost port's writes had no ids.
"""

import collections
import itertools
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from defaults import LOST, attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

TOML = '[sites]\nH = 1\nP = 1\nS = 1\n[links]\nH = { P = 6, S = 6 }\nP = { S = 6 }\n[report_copies.t]\nP = ["H"]\n'
CLIENTS, EACH, BATCH = 64, 2000, 100


def write(port, key, has_id=True):
    named = f"SET LOCAL tidemark.request_id = '{uuid.uuid4()}';" if has_id else ""
    return f"BEGIN; {named} INSERT INTO t VALUES ('{port}', {key}); COMMIT;"


def sell(site, client, has_ids):
    connection = connect(site)
    for first in range(client * EACH, (client + 1) * EACH, BATCH):
        sql(connection, "".join(write("P", key, has_ids) for key in range(first, first + BATCH)))


def own_requests(has_ids):
    with cluster(TOML) as (folder, sites):
        sql(heir := connect(sites["H"]), "CREATE TABLE t (port text, k integer, PRIMARY KEY (port, k))")
        time.sleep(1)
        with ThreadPoolExecutor(CLIENTS) as pool:
            list(pool.map(lambda client: sell(sites["P"], client, has_ids), range(CLIENTS)))
        time.sleep(2), tidemark(folder, "fault", "kill", "P").check_returncode(), time.sleep(4)
        told, refused_at, keys, done = collections.Counter(), [], itertools.count(), []
        retiring = threading.Thread(target=lambda: done.append(tidemark(folder, "retire", "P", "--heir", "H", "--yes", *LOST)))
        retiring.start()
        while retiring.is_alive():
            answer = attempt(heir, f"SET tidemark.request_id = '{uuid.uuid4()}'; INSERT INTO t VALUES ('H', {next(keys)})")
            told["done" if answer == 1 else answer] += 1
            refused_at += [time.monotonic()] * (answer != 1)
        if done[0].returncode:
            failed(done[0].stderr[-300:])
        return dict(told), round(refused_at[-1] - refused_at[0], 2) if refused_at else 0


if set(control := own_requests(False)[0]) != {"done"}:
    not_staged(f"the control got {control}")
told, seconds = own_requests(True)
verdict(
    set(told) != {"done"},
    f"beside {CLIENTS * EACH} ids, the heir's own got {told}, refused for {seconds} s; the control {control}",
)
