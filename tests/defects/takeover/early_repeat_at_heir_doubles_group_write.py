"""A lost port's terminal fails over to the standby before `retire` has removed the port, and its lease of a group's boxes is taken twice.

Class: wrong
Promise: docs/standby.md: a request that is repeated at the heir takes effect once.
Right outcome: the repeat is refused until the takeover, and then gets the first answer. Other requests under its id still run.
"""

from _takeover import fault, patiently, take_over
from defaults import attempt, cluster, connect, not_staged, tidemark, verdict

CLUSTER = """[sites]\nP = 1\nS = 1\nK = 1\n[links]\nP = { S = 20, K = 20 }\nS = { K = 20 }
[groups]\nG = ["P", "S", "K"]\n[standby]\nP = "S"\n[settings]\norder = ["S", "P", "K"]
"""
LEASE = (
    "SET tidemark.request_id = '{}'; UPDATE pools SET free = free - 1 WHERE grp = 'G' AND kind = {} AND free > 0 RETURNING free"
)
FREE = "SET tidemark.max_lag = 0; SELECT free FROM pools WHERE grp = 'G' ORDER BY kind"
# The second takes the last box, so its repeat would write nothing.
REQUESTS = [LEASE.format("some", 1), LEASE.format("last", 2)]

with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    p, s = sites["P"], sites["S"]
    patiently(p, "CREATE TABLE pools (grp text, kind integer, free integer, PRIMARY KEY (grp, kind))", 60)
    patiently(p, "CREATE TABLE marks (grp text PRIMARY KEY, n integer) WITH (tidemark.owner_column = grp)", 60)
    patiently(p, "INSERT INTO pools VALUES ('G', 1, 10), ('G', 2, 1), ('G', 3, 10), ('G', 4, 10)", 60)
    patiently(p, "INSERT INTO marks VALUES ('G'), ('P')", 60), patiently(s, "INSERT INTO marks VALUES ('S')", 60)
    first = [patiently(p, it, 60) for it in REQUESTS]
    patiently(p, LEASE.format("shared", 3), 60)
    if patiently(s, FREE, 60) != [(9,), (0,), (9,), (10,)]:
        not_staged(f"the leases got {first}")
    other = patiently(s, LEASE.format("shared", 4), 60)
    # It gives all its parts one id.
    each = tidemark(folder, "each", "UPDATE marks SET n = (SELECT free FROM pools WHERE grp = 'G' AND kind = 1)")
    fault(folder, "kill", "P")
    early = [patiently(s, it, 5) for it in REQUESTS]
    terminal = connect(s)
    block = [attempt(terminal, it) for it in ["BEGIN", *REQUESTS[0].split(";"), "COMMIT"]]
    take_over(folder, "P", "S")
    late, free = [patiently(s, it, 60) for it in REQUESTS], patiently(s, FREE, 60)
verdict(
    late != first or free != [(9,), (0,), (9,), (9,)] or each.returncode,
    f"the repeats got {early} and {block[2]} before the takeover, and {late} after it, and left {free}; another request got {other}. {each.stderr}",
)
