"""Under `await_holders`, a write to a port's own row is answered with no WARNING, although a node of that port does not show it.

Class: promise
Promise: docs/freshness.md: "With no WARNING, every node of every holder shows the write."
Cause: `Spreading::begin` counted the writer's site among the holders only for a group's rows.
Right outcome: a WARNING that names A, or the new value at each of A's nodes. A lost port whose rows A holds brings no WARNING.
"""

from defaults import cluster, connect_node, sql, status, tidemark, verdict

CLUSTER = """[sites]\nA = 3\nB = 1\nC = 1\n[copies.berths]\nA = ["B"]\n[copies.tides]\nC = ["A"]
[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[settings]\nawait_holders = ["berths"]\n"""


def replan(plan):
    """The warnings, and whether the follower then shows the plan."""
    a.notices.clear()
    sql(a, f"UPDATE berths SET plan = {plan} WHERE port = 'A'")
    return [it.strip() for it in a.notices], sql(reader, "SELECT plan FROM berths WHERE port = 'A'") == [(plan,)]


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    name = status(folder, "A")["leader"]
    a, apart = (next(n for n in sites["A"]["nodes"] if (n["name"] == name) == leads) for leads in (True, False))
    a, reader = connect_node(sites["A"], a), connect_node(sites["A"], apart)
    sql(
        a,
        "CREATE TABLE tides (port text PRIMARY KEY) WITH (tidemark.owner_column = port); CREATE TABLE berths (port text PRIMARY KEY, plan int) WITH (tidemark.owner_column = port)",
    )
    sql(a, "INSERT INTO berths VALUES ('A', 0)")
    tidemark(folder, "fault", "kill", sites["C"]["nodes"][0]["name"], check=True)
    is_unwarned = any(replan(plan) == ([], True) for plan in range(1, 20))
    tidemark(folder, "fault", "partition", apart["name"], "rest", check=True)
    warnings, is_shown = replan(20)
verdict(
    not is_unwarned or not (warnings or is_shown),
    f"with a node of A cut off: warnings {warnings}, shown there: {is_shown}; with only C lost, no warning: {is_unwarned}",
)
