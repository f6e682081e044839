"""A node that starts on an empty disk during the last step of `retire --lost` serves, but can never start again (P53).

That step gives the heir the port's copies. Meanwhile the command wrote the placement in force to resolved-cluster.toml, under the next one's number.
"""

import threading
import time

from common import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 3\n[links]\nA = { B = 20, C = 400 }\nB = { C = 20 }\n[copies.t]\nB = ["A"]\nC = ["B"]\n'

with cluster(TOML) as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE t (o text, k int, PRIMARY KEY (o, k))")
    tidemark(folder, "fault", "kill", "B,C-3"), tidemark(folder, "fault", "wipe", "C-3"), time.sleep(4)
    (retiring := threading.Thread(target=tidemark, args=(folder, "retire", "B", "--heir", "A", "--yes", "--accept"))).start()
    while 'change=3 stage="clear"' not in open(sites["A"]["nodes"][0]["log"]).read():
        if not retiring.is_alive():
            not_staged("the retirement had no third change")
        time.sleep(0.02)
    tidemark(folder, "fault", "start", "C-3").check_returncode()
    if not retiring.is_alive():
        not_staged("the retirement had ended")
    retiring.join(), tidemark(folder, "fault", "kill", "C-3")
    started = tidemark(folder, "fault", "start", "C-3")
verdict(started.returncode, started.stderr.strip()[-300:] or "it starts again")
