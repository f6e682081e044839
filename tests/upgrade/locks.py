"""No advisory lock gets a second holder under a leader of either release, or while `tidemark upgrade` has the holders listed."""

import random
import resource
import sys
import threading
import time

from common import BIN, attempt, cluster, connect_node, leader, sql, verdict
from ledger import endpoints
from programs import Programs

EARLIER, THIS = BIN, sys.argv[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def connect_to(name):
    site = endpoints(folder)["A"]
    return connect_node(site, next(node for node in site["nodes"] if node["name"] == name))


def hold_more(sessions):
    for _ in range(sessions):
        holders.append(connect_to("A-1"))
        first = 20 * len(holders)
        sql(holders[-1], f"SELECT pg_advisory_lock(g) FROM generate_series({first}, {first} + 19) g")
        held.extend(range(first, first + 20))


def intrude(connection):
    while not done.is_set():
        tries.append(attempt(connection, f"SELECT pg_try_advisory_xact_lock_shared({random.choice(held)})"))


with cluster("[sites]\nA = 3\n", "--memory", "256") as (folder, sites):
    programs, holders, held, tries, done, leaders = Programs(folder), [], [], [], threading.Event(), set()
    programs.install(THIS, ["A-1"])
    hold_more(50)
    intruders = [threading.Thread(target=intrude, args=(connect_to("A-1"),)) for _ in range(4)]
    [it.start() for it in intruders]
    for program in [THIS, EARLIER, THIS]:
        for name in "A-2", "A-3":
            leaders.add(leader(folder, "A", endpoints(folder)["A"]["nodes"])["name"])
            programs.install(program, [name])
            hold_more(20)
    programs.expect(programs.run(THIS, "upgrade")[0] == 0, "the upgrade failed")
    hold_more(20)
    time.sleep(3)
    done.set()
    [it.join() for it in intruders]
    for holder in holders:
        sql(holder, "SELECT pg_advisory_unlock_all()")
    last = connect_to("A-2")
    programs.expect(all(sql(last, f"SELECT pg_try_advisory_xact_lock({key})")[0][0] for key in held[::20]), "a lock stayed taken")
    programs.expect([(True,)] not in tries, "a lock had two holders")
verdict(
    programs.wrong,
    f"{programs.wrong}; {tries.count([(False,)])} of {len(tries)} tries found {len(held)} locks taken, under {leaders}",
)
