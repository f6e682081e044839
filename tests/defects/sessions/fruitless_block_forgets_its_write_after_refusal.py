"""A block whose write has changed nothing still commits at a cut-off node under a used request id, if a later statement was refused or timed out under a savepoint.

The client is told "sold out" and its COMMIT succeeds, while an overlapping attempt under the same id has sold it the seat.

Promise: docs/request-ids.md, "If two attempts overlap, the later gets `55T05` at COMMIT".
Cause: after such an error the block goes on as its spare, and `update_spare` did not copy `has_tried_to_write`.
Right outcome: each COMMIT at the cut-off node is refused or in doubt, as the control's is, whose optional step succeeds.
That goes too for a block whose only write is the statement that was refused.
"""

from defaults import attempt, cluster, connect, connect_node, leader, not_staged, sql, tidemark, verdict

SELL = "UPDATE seats SET free = free - 1 WHERE k = %d AND free > 0"
# By block: a step under a savepoint before the cut, and one in it.
STEPS = {
    "control": ("SELECT 1", "SELECT 1"),
    "timed out": ("SET LOCAL statement_timeout = 20; SELECT count(*) FROM generate_series(1, 100000000)", "SELECT 1"),
    "refused": ("SELECT 1", "INSERT INTO waiting_list (seat) VALUES (2)"),
    "never ran": ("SELECT 1", "INSERT INTO waiting_list (seat) VALUES (3)"),
}


def begin(node, k):
    connection = connect_node(site, node)
    sql(connection, "BEGIN"), sql(connection, f"SELECT tidemark.request_id('seat-{k}')")
    return connection, sql(connection, SELL % k) if k < 3 else len(sql(connection, "SELECT k FROM seats WHERE free > 5"))


def optional(connection, text):
    sql(connection, "SAVEPOINT s")
    answer = attempt(connection, text)
    sql(connection, "ROLLBACK TO s" if isinstance(answer, str) else "RELEASE s")
    return answer


with cluster("[sites]\nA = 3\n", "--memory", "256") as (folder, sites):
    site = sites["A"]
    sql(
        connect(site),
        "CREATE TABLE seats (k int PRIMARY KEY, free int); CREATE TABLE waiting_list (id serial PRIMARY KEY, seat int); INSERT INTO seats VALUES (0, 0), (1, 0), (2, 0)",
    )
    leading = leader(folder, "A", site["nodes"])
    follower = next(node for node in site["nodes"] if node != leading)
    first = [begin(follower, k) for k in range(4)]
    before = [optional(connection, steps[0]) for (connection, _), steps in zip(first, STEPS.values(), strict=True)]
    tidemark(folder, "fault", "partition", follower["name"], "rest", "--no-detours", check=True)
    sql(connect_node(site, leading), "UPDATE seats SET free = 1")
    second = [begin(leading, k) for k in range(3)]
    [sql(connection, "COMMIT") for connection, _ in second]
    during = [optional(connection, steps[1]) for (connection, _), steps in zip(first, STEPS.values(), strict=True)]
    if (
        [count for _, count in first + second] != [0, 0, 0, 0, 1, 1, 1]
        or before[1] != "57014"
        or during[2] not in ("55T01", "55T02")
    ):
        not_staged(
            f"the updates changed {[count for _, count in first + second]} rows, and the optional steps got {before} and {during}"
        )
    seen = {
        name: "COMMIT" if (answer := attempt(connection, "COMMIT")) == -1 else answer
        for name, (connection, _) in zip(STEPS, first, strict=True)
    }
    seen["control"] in ("55T01", "40003") or not_staged(f"the control got {seen['control']}")
    verdict(
        "COMMIT" in seen.values(),
        f"each seat was sold under its id, and the attempts that were told 'sold out' ended with {seen}",
    )
