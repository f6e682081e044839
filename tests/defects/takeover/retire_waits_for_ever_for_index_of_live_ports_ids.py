"""`retire --lost` never removes the port while another port, which could forward writes to it, goes on selling with request ids.

It is enough that the wait for the index has once taken a few seconds, as with 320,000 ids of the lost port and no other fault.
Here, to be quick, a node of the heir dies during that wait.

Class: promise
Promise: docs/lost-port.md: the heir indexes the lost port's ids "while it goes on selling. That takes about 4 s for each million".
Until the removal, nobody can write the lost port's rows.
Cause: the heir will take S's writes, so `View::unbale_for_loss` (crates/core/src/baling.rs) also counts the stacks of the live S.
`Baling::is_sought` knows nothing of the coming loss, so each new receipt of S begins a new bale. `index_request_ids`
(crates/tidemark/src/commands/retire/preparing.rs) waits for a poll at which no node has any, and polls ever more rarely.
Right outcome: the command ends while S sells, as it does in the control, where S gives no ids.
"""

import itertools
import os
import signal
import subprocess
import threading
import time
import uuid

from defaults import (
    BIN,
    LOST,
    attempt,
    cluster,
    connect,
    leader,
    not_staged,
    sql,
    tidemark,
    verdict,
)

TOML = (
    "[sites]\nH = 3\nP = 1\nS = 1\n[links]\nH = { P = 6, S = 6 }\nP = { S = 6 }\n"
    '[report_copies.t]\nP = ["H"]\nS = ["H"]\n[accepts_writes]\nP = ["S"]\n'
)
LIMIT = 45


def write(port, key, has_id):
    return f"SET tidemark.request_id = '{uuid.uuid4()}';" * has_id + f"INSERT INTO t VALUES ('{port}', {key})"


def sell(site, has_ids, stop):
    connection = connect(site)
    for key in itertools.takewhile(lambda _: not stop.wait(0.01), itertools.count()):
        attempt(connection, write("S", key, has_ids))


def ends(process, limit):
    try:
        return process.wait(limit) == 0 or not_staged(f"retire failed: {process.stdout.read()[-300:]}")
    except subprocess.TimeoutExpired:
        return False


def retires(has_ids):
    """Whether it has ended while S sells, and whether it has once S has stopped."""
    with cluster(TOML) as (folder, sites):
        sql(connect(sites["H"]), "CREATE TABLE t (port text, k integer, PRIMARY KEY (port, k))")
        time.sleep(1.5)
        sql(connect(sites["P"]), write("P", 0, True))
        threading.Thread(target=sell, args=(sites["S"], has_ids, stop := threading.Event()), daemon=True).start()
        leading = leader(folder, "H", sites["H"]["nodes"])
        follower = next(node for node in sites["H"]["nodes"] if node is not leading)
        time.sleep(1), tidemark(folder, "fault", "kill", "P").check_returncode(), time.sleep(4)
        words = [BIN, "retire", "P", "--heir", "H", "--yes", "--accept", *LOST, "--dir", folder]
        retiring = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            next(line for line in retiring.stdout if line.startswith(("Indexing", "Removing")))
            os.kill(follower["pid"], signal.SIGKILL)
            has_ended = ends(retiring, LIMIT)
            stop.set()
            return has_ended, ends(retiring, 15)
        finally:
            stop.set(), retiring.kill()


if not retires(False)[0]:
    not_staged("the control has not ended")
beside, afterwards = retires(True)
verdict(not beside, f"ended within {LIMIT} s while S sold with ids: {beside}; once S had stopped: {afterwards}")
