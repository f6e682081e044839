"""`restore URL --without B` opens a group's rows to writers at once, and does not name them, although they have only part of B's transaction.

Class: wrong
Promise: P113: where lost sites may have left part of a transaction, the "restore names those owners, fails, and keeps writers from their rows until
  they are accepted".
Cause: crates/tidemark/src/commands/backup/continuous/seeding.rs `fill`: `is_closed` goes by the group's members at the restored position. B's backup
  had ended earlier, B went on writing the group's rows, and then left the group by `apply`. Those writes are missing, but B is no longer a member.
Right outcome: the group has all of B's transaction or none, or its rows refuse writes until they are accepted, or the restore is refused.
"""

from _continuous import apply, await_saved, is_saved, position, restored, said, store, store_down_for
from defaults import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[groups]\nG = %s\n[backup]\nto = "%s"\n'


def open_and_torn(leaves):
    with store() as (path, url), cluster(CLUSTER % ('["A", "B"]', url)) as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(a, "CREATE TABLE pools (pool text, voyage integer, free integer, PRIMARY KEY (pool, voyage))")
        sql(a, "INSERT INTO pools VALUES ('G', 1, 10), ('G', 2, 10)")
        if not is_saved(url, position(a)):
            not_staged("nothing was saved")
        with store_down_for(path, "B"):
            sql(b, "UPDATE pools SET free = free + CASE voyage WHEN 1 THEN -10 ELSE 10 END WHERE pool = 'G'")
            sql(a, "UPDATE pools SET free = free - 1 WHERE pool = 'G' AND voyage = 2")
            if leaves:
                apply(folder, CLUSTER % ('["A"]', url)).check_returncode()
                sql(a, "INSERT INTO pools VALUES ('A', 1, 0)")
            await_saved(url, a, "--without", "B")
            tidemark(folder, "down")
        with restored(url, "--without", "B") as (done, new, sites):
            if not sites:
                return None if leaves else failed(said(done))
            a = connect(sites["A"])
            free = [it for (it,) in sql(a, "SELECT free FROM pools WHERE pool = 'G' ORDER BY voyage")]
            if (
                sum(free) > 20
                and attempt(a, "UPDATE pools SET free = free - 1 WHERE pool = 'G' AND voyage = 1 AND free > 0") == 1
            ):
                return f"the group has {free} free slots in place of [0, 19], and one on the sold-out voyage was sold with nothing accepted"


if control := open_and_torn(False):
    not_staged(f"while B stays a member: {control}")
found = open_and_torn(True)
verdict(bool(found), found or "the group's rows are whole, or closed")
