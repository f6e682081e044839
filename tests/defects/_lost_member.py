"""A group of two whose second member is lost amid a write."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from _limits import patiently
from defaults import attempt, cluster, connect, failed, not_staged, status

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 600 }\n[groups]\nG = ["A", "B"]\n[settings]\norder = ["A", "B"]\n'


@contextlib.contextmanager
def lost_during(write, *before):
    """Yields site A, once B is dead and has left there the fence for its `write` to one row of `items`."""
    with cluster(CLUSTER, "--memory", "256") as (folder, sites), ThreadPoolExecutor(1) as pool:
        a, b, pid = sites["A"], connect(sites["B"]), sites["B"]["nodes"][0]["pid"]
        row = "WHERE o = 'G' AND k = 1"
        for _ in range(8):
            patiently(a, "CREATE TABLE items (o text, k int, v int, PRIMARY KEY (o, k))", 60)
            for text in ("INSERT INTO items SELECT 'G', k, 0 FROM generate_series(0, 2) k", *before):
                patiently(a, text)
            sent = pool.submit(attempt, b, f"{write} {row}")
            while not sent.done() and not status(folder, "A")["nodes"][0]["fences"]:
                pass
            os.kill(pid, signal.SIGSTOP)
            # This is refused only when all that B had sent has come, and the lift was not among it.
            is_fenced = attempt(connect(a), f"UPDATE items SET v = 2 {row}") == "55T02"
            os.kill(pid, signal.SIGKILL if is_fenced else signal.SIGCONT)
            sent.result()
            if is_fenced:
                yield a
                return
            # A deletion that has committed would change what the next one fences.
            patiently(a, "DROP TABLE items", 60)
        not_staged("no fence was left")


def writes_after_loss_during(write, *before, limit=20):
    """The versions or the errors of three inserts of other keys, and the answer to an update of another row."""
    with lost_during(write, *before) as a:
        inserts = [patiently(a, f"INSERT INTO items VALUES ('G', {k}) RETURNING _version", limit) for k in (100, 101, 102)]
        update = patiently(a, "UPDATE items SET v = 2 WHERE o = 'G' AND k = 2")
    return [it[0][0] if isinstance(it, list) else it for it in inserts], update


def inserts_after_lost_deletion(*before, limit=20):
    """Those inserts, after a DELETE. The update must commit, and so must all four if B is lost during an UPDATE instead."""
    inserts, update = writes_after_loss_during("UPDATE items SET v = 1", *before)
    if update != 1 or not all(isinstance(it, int) for it in inserts):
        failed(f"after a loss during an UPDATE, inserts of other keys get {inserts}, and an update of another row {update}")
    inserts, update = writes_after_loss_during("DELETE FROM items", *before, limit=limit)
    if update != 1:
        failed(f"after a loss during a DELETE, an update of another row gets {update}")
    return inserts
