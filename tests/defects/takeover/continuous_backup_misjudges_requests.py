"""An heir misjudges the requests whose ids come from a continuous backup: after a second loss, and after a restore.

Class: wrong
Promise: P73, and docs/request-ids.md, "After a port is lost".
Right outcome: both heirs answer for the sales that they have, and have each once. After a restore, the heir gives 55T07.
"""

import json
import tempfile
import time
from pathlib import Path

from _takeover import fault, patiently, take_over
from defaults import LOST, cluster, not_staged, tidemark, verdict

CLUSTER = '[sites]\nP = 1\nH = 1\nK = 1\n[links]\nP = { H = 5, K = 5 }\nH = { K = 5 }\n[report_copies.sales]\nP = ["H"]\n'
ROWS = "SET tidemark.max_lag = 0; SELECT n FROM sales WHERE port = 'P' AND n > 0 ORDER BY n"


def sell(site, n):
    insert = f"INSERT INTO sales VALUES ('P', gen_random_uuid(), {n}) RETURNING n"
    return patiently(sites[site], f"SET tidemark.request_id = '{n}'; {insert}", 60)


def run(*words):
    if (done := tidemark(folder, *words)).returncode:
        not_staged(f"{words}: {done.stderr[-300:]}")


def await_backup(site, *without):
    insert = f"INSERT INTO sales VALUES ('{site}', gen_random_uuid(), NULL); SHOW tidemark.position"
    ((position,),) = patiently(sites[site], insert, 60)
    while "as of" not in tidemark(folder, "restore", url, "--check", "--until", position, *without).stdout:
        time.sleep(0.1)
    return position


with tempfile.TemporaryDirectory() as tmp:
    url, seen = f"file://{tmp}/store", []
    Path(tmp, "store").mkdir()
    with cluster(f"{CLUSTER}[backup]\nto = '{url}'\n", "--memory", "128") as (folder, sites):
        patiently(sites["P"], "CREATE TABLE sales (port text, id uuid, n integer, PRIMARY KEY (port, id))", 60)
        if [sell("P", 1), patiently(sites["H"], ROWS, 60)] != [[(1,)]] * 2:
            not_staged("the first sale")
        first = await_backup("K")
        fault(folder, "kill", "H")
        if sell("P", 2) != [(2,)]:
            not_staged("the second sale")
        await_backup("P", "--without", "H"), fault(folder, "kill", "P"), fault(folder, "start", "H")
        run("retire", "P", "--heir", "H", "--backup", url, "--yes", "--accept", *LOST)
        seen.append([sell("H", 1), sell("H", 2), patiently(sites["H"], ROWS, 60)])
        await_backup("H"), fault(folder, "kill", "H")
        run("retire", "H", "--heir", "K", "--backup", url, "--yes", "--accept", *LOST)
        seen.append([sell("K", 1), sell("K", 2), patiently(sites["K"], ROWS, 60)])
    folder = f"{tmp}/restored"
    try:
        run("restore", url, "--until", first)
        sites = json.loads(Path(folder, "endpoints.json").read_text())["sites"]
        patiently(sites["H"], ROWS, 60), fault(folder, "kill", "P"), take_over(folder, "P", "H")
        seen.append([sell("H", 1), patiently(sites["H"], ROWS, 60)])
    finally:
        tidemark(folder, "down")
# The copy lacks the second sale. It runs anew if the backup is read only as far as that copy, and is otherwise in doubt.
RIGHT = [[(1,)], [(2,)], [(1,), (2,)]], [[(1,)], "55T07", [(1,)]]
verdict(seen not in [[it, it, ["55T07", [(1,)]]] for it in RIGHT], f"at H, at K and after the restore: {seen}")
