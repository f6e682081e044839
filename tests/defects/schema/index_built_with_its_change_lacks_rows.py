"""`tidemark.build_index` in the transaction that makes the index calls it built, and rows that are written meanwhile get no entry.

Cause: the site went on writing under the older schema, at positions after the change, until that was decided.
The script also makes indexes whose only column is the owner. An entry's key is then a prefix of the key of the index's progress, which does no harm.
"""
import itertools, threading, time
from common import *

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 100 }\n[copies.one]\nA = ["B"]\nB = ["A"]\n'


def insert(site):
    connection = connect(site)
    for id in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
        attempt(connection, f"INSERT INTO t VALUES ('A', {id}, 7)")
        time.sleep(0.01)


with cluster(TOML, "--memory", "256") as (folder, sites):
    a, b, is_over = connect(sites["A"]), connect(sites["B"]), threading.Event()
    sql(a, "SET statement_timeout = 30000")
    sql(a, "CREATE TABLE t (port text, id int, v int, PRIMARY KEY (port, id)); CREATE TABLE one (port text PRIMARY KEY, v int) WITH (tidemark.owner_column = port)")
    writer = threading.Thread(target=insert, args=(sites["A"],))
    writer.start()
    time.sleep(0.2)
    made = attempt(a, "CREATE INDEX by_v ON t (v); SELECT * FROM tidemark.build_index('by_v', 'A', 0, 32)")
    is_over.set()
    writer.join()
    by_index, by_scan = (sql(a, f"SELECT count(*) FROM t WHERE port = 'A' AND {it}") for it in ("v = 7", "v + 0 = 7"))

    for name in "AB":
        seconds_until_write(sites[name], f"INSERT INTO one VALUES ('{name}', 1) ON CONFLICT DO NOTHING", 30)
    steps = ["CREATE INDEX ON one (port)", "CREATE UNIQUE INDEX ON one (port)", "DELETE FROM one WHERE port = 'A'"]
    steps += ["INSERT INTO one VALUES ('A', 1) ON CONFLICT (port) DO UPDATE SET v = 2 RETURNING v"] * 2
    answers = [attempt(a, step) for step in steps]
    if isinstance(made, str) or {"55T01", "55T02"} & set(map(str, answers)):
        not_staged(f"the statements got {made} and {answers}")
    verdict(by_index != by_scan or answers != [-1, -1, 1, [(1,)], [(2,)]], f"{by_index} rows by the index and {by_scan} by a scan; on the owner alone: {answers}")
