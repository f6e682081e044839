"""While one node of three is down, a write under `await_standby` gets 40003 although the standby has it, if any table is under `await_holders` and there is a group.

Class: promise
Promise: P52, a site goes on while a minority of its nodes is dead. P74 and docs/standby.md: a repeat gets the first answer once the standby has it.
The error says that the write "would be lost if this site were destroyed now", and to repeat it, which never succeeds. d253b174 answers both.
Cause: cb438977. `Spreading::poll` (crates/core/src/leader/commit/spreading.rs) names its own site as absent for a straggling node, and
crates/session/src/session/mod.rs:571 takes any absent site for a missing standby. A repeat counts as a write to every table, the group's too.
Right outcome: each is answered, at worst with a WARNING.
"""

import itertools
import time

from defaults import attempt, cluster, connect_node, leader, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 3\nB = 1\n[links]\nA = { B = 20 }\n[groups]\nG = ["A", "B"]\n[standby]\nA = "B"
[copies.plans]\nA = ["B"]\n[copies.bookings]\n[settings]\nawait_holders = ["plans"]\n"""
ids = itertools.count(1)


def answers():
    booking = f"SET tidemark.request_id = 'r{(n := next(ids))}'; INSERT INTO bookings VALUES ('A', {n})"
    texts = {"booking": booking, "its repeat": booking, "group's row": f"INSERT INTO plans VALUES ('G', {n})"}
    return {case: attempt(a, text) for case, text in texts.items()}


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    nodes = sites["A"]["nodes"]
    a = connect_node(sites["A"], leading := leader(folder, "A", nodes))
    sql(a, "".join(f"CREATE TABLE {it} (port text, id int, PRIMARY KEY (port, id));" for it in ("plans", "bookings")))
    sql(a, "SET tidemark.await_standby = on"), time.sleep(1)
    healthy = answers()
    tidemark(folder, "fault", "kill", next(it["name"] for it in nodes if it != leading)).check_returncode()
    time.sleep(3)
    a.notices.clear()
    faulty = answers()
    is_warned = any("site A is not known to have it yet" in it for it in a.notices)
    tidemark(folder, "fault", "kill", "B").check_returncode()
    without_standby = attempt(a, "INSERT INTO bookings VALUES ('A', 0)")
if set(healthy.values()) != {1}:
    not_staged(f"with no fault: {healthy}")
verdict(
    faulty != healthy or not is_warned or without_standby == 1,
    f"with a follower down: {faulty}, warned: {is_warned}; with the standby down too: {without_standby}",
)
