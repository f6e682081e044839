#!/usr/bin/python3
"""With `tidemark.restoring`, nothing bounds a row of a table that is marked as having wide rows. An administrator's UPDATE that gives one
large value to many columns takes several times the node's memory before it is refused.

Correct: it gets 54000, and the node stays within its memory.
"""
from common import attempt, cluster, connect, not_staged, sql, verdict

MEMORY_MIB, COLUMNS = 1024, [f"c{number}" for number in range(40)]

with cluster("[sites]\nA = 1\n", "--memory", str(MEMORY_MIB)) as (folder, sites):
    a = connect(sites["A"])
    sql(a, "SET statement_timeout = '120s'")
    made = attempt(a, f"""CREATE TABLE scans (port text PRIMARY KEY, image text, {", ".join(f"{name} text" for name in COLUMNS)});
                          ALTER TABLE scans SET (tidemark.has_wide_rows = on); INSERT INTO scans VALUES ('A', repeat('x', 25000000))""")
    if made != 1:
        not_staged(f"the row got {made}")
    sql(a, "SET tidemark.restoring = on")
    told = attempt(a, "UPDATE scans SET " + ", ".join(f"{name} = image" for name in COLUMNS))
    if told in ("40001", "40003", "53200", "53T01", "55T01", "55T02", "57014"):
        not_staged(f"the UPDATE got {told}")
    peak = next(int(line.split()[1]) >> 10 for line in open(f"/proc/{sites['A']['nodes'][0]['pid']}/status") if line.startswith("VmHWM"))
    verdict(told != "54000" or peak > MEMORY_MIB, f"the UPDATE gets {told}, and the node has had {peak} of its {MEMORY_MIB} MiB")
