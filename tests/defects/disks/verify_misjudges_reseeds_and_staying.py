#!/usr/bin/python3
"""`verify --beside` stops at the 55T04 with which a reseeded copy answers for its feed, and its record then shows false anomalies."""
import subprocess, time
from common import BIN, attempt, cluster, connect, not_staged, restart_with, sql, tidemark, verdict

TABLES = "verify_lists", "verify_tags", "verify_stock", "verify_plans", "filler"
FILE = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[copies]\n" + "".join(f'{table} = {{ A = ["B"] }}\n' for table in TABLES)

with cluster(FILE, "--memory", "256") as (folder, sites):
    node, record = sites["A"]["nodes"][0], f"{folder}/history"
    sql(connect(sites["A"]), "CREATE TABLE filler (port text PRIMARY KEY, v text) WITH (tidemark.owner_column = port)")
    restart_with(folder, sites["A"], node, "--stream-kept-mib", "1")
    options = "--beside --seconds 15 --clients 1 --counters 1 --record".split()
    verify = subprocess.Popen([BIN, "verify", "--dir", folder, *options, record], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    deadline = time.monotonic() + 60
    while attempt(connect(sites["B"]), "SELECT count(*) > 0 FROM verify_stock WHERE port = 'A'") != [(True,)]:
        if time.monotonic() > deadline:
            verify.kill()
            not_staged("the clients did not begin")
        time.sleep(0.2)
    tidemark(folder, "fault", "partition", "B", "rest").check_returncode()
    connection = connect(sites["A"])
    for _ in range(30):
        attempt(connection, "INSERT INTO filler VALUES ('A', repeat('x', 200000)) ON CONFLICT (port) DO UPDATE SET v = excluded.v")
        time.sleep(0.2)
    tidemark(folder, "fault", "heal").check_returncode()
    recorded = verify.communicate()[0]
    if "reseeding it" not in open(node["log"]).read():
        not_staged("there was no reseed")
    judged = subprocess.run([BIN, "verify", "--judge", record], capture_output=True, text=True)
    print(recorded, judged.stdout, judged.stderr)
    verdict(verify.returncode or judged.returncode or "untested indexes" in judged.stdout or "untested counters" in judged.stdout,
            f"recording exited with {verify.returncode}, and judging with {judged.returncode}")
