"""Two ports have used one request id, which is legal. After one hands over to the other, its client's repeat gets 55T06.

Class: promise
Promise: P74, "A repeat gets the first answer".
Right outcome: each of the two requests gets its own first answer.
"""

from _takeover import patiently
from defaults import cluster, not_staged, tidemark, verdict


def send(site, port):
    insert = f"INSERT INTO sales VALUES ('{port}', gen_random_uuid()) RETURNING id"
    return patiently(site, f"SET tidemark.request_id = '1'; {insert}", 60)


with cluster("[sites]\nH = 1\nP = 1\n[links]\nH = { P = 5 }\n", "--memory", "128") as (folder, sites):
    patiently(sites["H"], "CREATE TABLE sales (port text, id uuid, PRIMARY KEY (port, id))", 60)
    firsts = [send(sites[port], port) for port in "HP"]
    done = tidemark(folder, "retire", "P", "--heir", "H", "--yes")
    if done.returncode or not all(isinstance(it, list) for it in firsts):
        not_staged(f"{firsts}: {done.stderr[-300:]}")
    repeats = [send(sites["H"], port) for port in "HP"]
    verdict(repeats != firsts, f"the first tries got {firsts}, and their repeats {repeats}")
