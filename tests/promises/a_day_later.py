"""P30, P73: a feed is kept for an hour and a request id for 24, across restarts. Nobody waits so long: all nodes' clocks are moved on.

That the feed does expire in the end shows that the nodes went by the moved clocks. A site has one node, since a jump would depose the leader of three, and then not count.
"""
import os, struct, subprocess, tempfile, time
from common import attempt, cluster, connect_node, not_staged, seconds_until_write, sql, verdict
from ledger import fault, wait_for_voters

scratch, wrong = tempfile.TemporaryDirectory(), []
subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", f"{scratch.name}/later.so", f"{os.path.dirname(os.path.abspath(__file__))}/later_clocks.c", "-ldl"], check=True)
clock = open(f"{scratch.name}/clock", "wb", buffering=0)
clock.write(bytes(8))
os.environ |= {"LD_PRELOAD": f"{scratch.name}/later.so", "CLOCK_FILE": clock.name}
REQUEST, FEED = "SET tidemark.request_id = 'once'; UPDATE t SET n = n + 1 WHERE o = 'A' RETURNING n", "SELECT seq FROM tidemark.changes('t', 'A', 0, 2)"


def move_to(seconds):
    """Leaves the nodes time to drop what they take to be old, before and after a restart."""
    clock.seek(0), clock.write(struct.pack("q", int(seconds - (time.time() - began))))
    for faults in [], [("kill", "A,B"), ("start", "A,B")]:
        [fault(folder, *words) for words in faults], wait_for_voters(folder)
        for _ in range(12):
            [seconds_until_write(site, f"INSERT INTO t VALUES ('{name}', 0) ON CONFLICT (o) DO UPDATE SET n = t.n", 20) for name, site in sites.items()], time.sleep(0.5)


def everywhere(names, text):
    return [attempt(connect_node(sites[name], node), text) for name in names for node in sites[name]["nodes"]]


with scratch, cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 30 }\n[copies.t]\nA = ["B"]\n', "--memory", "128") as (folder, sites):
    sql(a := connect_node(sites["A"], sites["A"]["nodes"][0]), "CREATE TABLE t (o text PRIMARY KEY, n int) WITH (tidemark.owner_column = o)")
    began = time.time()
    sql(a, "INSERT INTO t VALUES ('A', 0)"), sql(a, REQUEST)
    move_to(58 * 60)
    wrong += [f"P30: after 58 minutes the feed is {got}" for got in everywhere("AB", FEED) if got != [(1,), (2,)]]
    move_to(24 * 3600 - 120)
    wrong += [f"P73: just within 24 hours the repeat got {got}" for got in everywhere("A", REQUEST) if got != [(1,)]]
    feeds = everywhere("AB", FEED)
    wrong += [f"P30: after a day the feed is {got}" for got in feeds if got not in ("55T04", [(1,), (2,)])]
if not wrong and "55T04" not in feeds:
    not_staged(f"the feed did not expire: {feeds}")
verdict(wrong, f"the feed was kept for 58 minutes, and the id for almost 24 hours; {wrong}")
