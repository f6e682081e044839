#!/usr/bin/python3
"""With `tidemark.restoring`, an UPDATE of a table that is marked as having wide rows encodes up to 256 MiB, and reserves no memory for it.
Several at once take more than the node has.

Correct: they get 54000, and the node stays within its memory.
"""
from concurrent.futures import ThreadPoolExecutor
from common import attempt, cluster, connect, not_staged, sql, verdict

MEMORY_MIB, COLUMNS = 1024, [f"c{number}" for number in range(9)]
UPDATE = "UPDATE scans SET " + ", ".join(f"{name} = image" for name in COLUMNS)

with cluster("[sites]\nA = 1\n", "--memory", str(MEMORY_MIB)) as (folder, sites):
    connections = [connect(sites["A"]) for _ in range(6)]
    for connection in connections:
        sql(connection, "SET statement_timeout = '120s'")
    made = attempt(connections[0], f"""CREATE TABLE scans (port text PRIMARY KEY, image text, {", ".join(f"{name} text" for name in COLUMNS)});
        ALTER TABLE scans SET (tidemark.has_wide_rows = on); INSERT INTO scans VALUES ('A', repeat('x', 25000000))""")
    if made != 1:
        not_staged(f"the row got {made}")
    for connection in connections:
        sql(connection, "SET tidemark.restoring = on")
    with ThreadPoolExecutor(len(connections)) as pool:
        told = set(pool.map(lambda connection: attempt(connection, UPDATE), connections))
    told -= {"40001", "40003", "53200", "53T01", "55T01", "55T02", "57014"}
    if not told:
        not_staged("no UPDATE ran to its end")
    peak = next(int(line.split()[1]) >> 10 for line in open(f"/proc/{sites['A']['nodes'][0]['pid']}/status") if line.startswith("VmHWM"))
    verdict(told != {"54000"} or peak > MEMORY_MIB, f"the UPDATEs get {told}, and the node has had {peak} of its {MEMORY_MIB} MiB")
