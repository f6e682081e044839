"""If a group's member is lost while it deletes one row, the other member can insert no row at all into that table until it is back.

Class: promise
Promise: a write waits for no port that it does not concern. Before 46995230 only the one row was blocked.
Cause: the deletion's fence covers `deletions_key`, which every insert reads (run/mod.rs, run/numbering.rs).
Right outcome: inserts of other keys commit, as they do if the member is lost during an UPDATE.
"""

import os
import signal
import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 600 }\n[groups]\nG = ["A", "B"]\n[settings]\norder = ["A", "B"]\n'


def after_loss_during(text):
    with cluster(CLUSTER, "--memory", "256") as (_, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(a, "CREATE TABLE items (o text, k int, v int, PRIMARY KEY (o, k))")
        sql(a, "INSERT INTO items VALUES ('G', 1), ('G', 2)"), time.sleep(1)
        threading.Thread(target=attempt, args=(b, f"{text} WHERE o = 'G' AND k = 1")).start()
        time.sleep(0.5), os.kill(sites["B"]["nodes"][0]["pid"], signal.SIGKILL), time.sleep(4)
        if attempt(a, "UPDATE items SET v = 2 WHERE o = 'G' AND k = 1") == 1:
            not_staged("no fence was left")
        inserts = [attempt(a, f"INSERT INTO items VALUES ('G', {k})") for k in (10, 11, 12) if not time.sleep(3)]
        return inserts, attempt(a, "UPDATE items SET v = 2 WHERE o = 'G' AND k = 2")


control, seen = after_loss_during("UPDATE items SET v = 1"), after_loss_during("DELETE FROM items")
verdict(
    seen != control,
    f"(inserts of other keys 7 to 13 s later, update of another row): {seen} after a DELETE, {control} after an UPDATE",
)
