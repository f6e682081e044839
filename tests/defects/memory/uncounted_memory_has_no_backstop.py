#!/usr/bin/python3
"""A statement takes gigabytes wherever the counting by hand misses something, since nothing looks at what it has really allocated.

Each level of these recursions keeps something that is not counted: the stored row that its query has found, or a notice that is half built.
Correct: each gets 54000, 54001 or 53200 with the node within four times its budget, and the node goes on. The script kills a node that passes that, to spare the machine.
"""
import threading, time
from common import attempt, cluster, connect, is_alive, sql, tidemark, verdict

BUDGET_MIB, PEAK_MIB_MAX = 256, 1024
SCHEMA = """SET statement_timeout = '120s';
CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1, repeat('x', 4000000));
CREATE FUNCTION find(d int) RETURNS int LANGUAGE plpgsql AS
  'BEGIN IF d = 0 THEN RETURN 0; END IF; RETURN (SELECT find(d - 1) FROM t WHERE id = 1); END';
CREATE FUNCTION tell(d int, s text) RETURNS int LANGUAGE plpgsql AS
  $$ BEGIN IF d > 0 THEN RAISE NOTICE '% %', s, tell(d - 1, s); END IF; RETURN 0; END $$"""
ATTACKS = ["SELECT find(900)", "SELECT tell(900, repeat('x', 4000000))", "UPDATE t SET body = find(900) WHERE id = 1"]


def peak_mib(node):
    return next(int(line.split()[1]) for line in open(f"/proc/{node['pid']}/status") if line.startswith("VmHWM")) >> 10


seen = []
for attack in ATTACKS:
    with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (folder, sites):
        node, connection, answers = sites["A"]["nodes"][0], connect(sites["A"]), []
        sql(connection, SCHEMA)
        call = threading.Thread(target=lambda: answers.append(attempt(connection, attack)), daemon=True)
        call.start()
        while call.is_alive() and is_alive(node) and peak_mib(node) <= PEAK_MIB_MAX:
            time.sleep(0.01)
        if not is_alive(node):
            verdict(True, f"{attack} killed the node")
        seen.append(f"{attack}: {answers} at {(peak := peak_mib(node))} MiB")
        if peak > PEAK_MIB_MAX or answers[0] not in ("54000", "54001", "53200"):
            tidemark(folder, "fault", "kill", "A")
            verdict(True, seen[-1])
        # One that holds 160 MB in the same way is within the limit.
        if (answer := attempt(connection, "SELECT find(40)")) != [(0,)]:
            verdict(True, f"after {attack}, a smaller statement gave {answer}")
verdict(False, "; ".join(seen))
