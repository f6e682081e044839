#!/usr/bin/python3
"""A large value is copied into an entry for each index before any is refused as too long, and no memory is reserved for those.

Correct: the statement gets 54000, and the node stays within its memory.
"""
from common import attempt, cluster, connect, not_staged, sql, verdict

MEMORY_MIB, COLUMNS = 1024, [f"c{number}" for number in range(8)]

with cluster("[sites]\nA = 1\n", "--memory", str(MEMORY_MIB)) as (folder, sites):
    a = connect(sites["A"])
    sql(a, "SET statement_timeout = '120s'")
    indexes = f"CREATE INDEX ON scans ({', '.join(COLUMNS)});" * 8
    made = attempt(a, f"""CREATE TABLE scans (port text PRIMARY KEY, image text, {", ".join(f"{name} text" for name in COLUMNS)});
                          {indexes} INSERT INTO scans VALUES ('A', repeat('x', 25000000))""")
    if made != 1:
        not_staged(f"the row got {made}")
    told = attempt(a, "UPDATE scans SET " + ", ".join(f"{name} = image" for name in COLUMNS))
    if told in ("40001", "40003", "53200", "53T01", "55T01", "55T02", "57014"):
        not_staged(f"the UPDATE got {told}")
    peak = next(int(line.split()[1]) >> 10 for line in open(f"/proc/{sites['A']['nodes'][0]['pid']}/status") if line.startswith("VmHWM"))
    verdict(told != "54000" or peak > MEMORY_MIB, f"the UPDATE gets {told}, and the node has had {peak} of its {MEMORY_MIB} MiB")
