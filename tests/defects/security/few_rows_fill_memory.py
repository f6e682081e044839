#!/usr/bin/python3
"""A transaction that writes few rows, or none, takes a node with a budget of 128 MiB to gibibytes.

Up to 100,000 rows, the memory of its writes had no limit, since their bytes have one. But its undo log and its scratch counted among those.
The scratch has its deferred checks, and the keys that its FOR UPDATE cursors watch.
"""
import re
from common import *

SCHEMA = """SET statement_timeout = '60s';
    CREATE TABLE parents (o text, k text, PRIMARY KEY (o, k));
    CREATE TABLE children (o text, n int, k text, pad text, PRIMARY KEY (o, n), FOREIGN KEY (o, k) REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO parents SELECT 'A', g || repeat('x', 8000) FROM generate_series(1, 310) g;
    INSERT INTO children VALUES ('A', 1);
    CREATE ROLE reader LOGIN PASSWORD 'p' IN ROLE tidemark_reader; CREATE ROLE writer LOGIN PASSWORD 'p' IN ROLE tidemark_writer"""
# Without a limit, each takes 1.5 GiB.
CASES = {
    "watched keys": ("reader", "DECLARE c CURSOR FOR SELECT 1 FROM parents a, parents b WHERE a.o = 'A' AND b.o = 'A' FOR UPDATE"),
    "deferred checks": ("writer", "DO $$ BEGIN FOR i IN 1..1500 LOOP UPDATE children SET k = repeat('x', 1000000) || i WHERE o = 'A'; END LOOP; END $$"),
    "undo log": ("writer", "UPDATE children SET pad = repeat('x', 1000000) WHERE o = 'A';" * 1500),
}
GROWTH_MIB_MAX = 1024


def peak_mib():
    return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{sites['A']['nodes'][0]['pid']}/status").read())[1]) >> 10


seen = {}
for name, (role, statement) in CASES.items():
    # The allocator keeps what the last case took for a while, which would count again.
    with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
        if (made := attempt(connect(sites["A"]), SCHEMA)) != -1:
            not_staged(f"the schema got {made}")
        client, before = connect(sites["A"], user=role, password="p"), peak_mib()
        sql(client, "SET statement_timeout = '300s'; BEGIN")
        seen[name] = attempt(client, statement), peak_mib() - before
if any(growth > GROWTH_MIB_MAX for _, growth in seen.values()):
    verdict(True, f"the answers, and by how many MiB the node grew: {seen}")
if any(answer != "54000" for answer, _ in seen.values()):
    not_staged(f"a case ended before it came to the limit: {seen}")
verdict(False, f"the answers, and by how many MiB the node grew: {seen}")
