"""`tidemark each` applies one UPDATE twice to a row that it moves from a port to a group.

Class: wrong
Promise: docs/scope.md: "`tidemark each` runs one INSERT, UPDATE or DELETE at every site, on that site's rows, and on each group's rows once"; P92.
Cause: `run` and `share_of` in crates/tidemark/src/commands/each.rs give a group's rows to its first member, and each site's part is a transaction of its own.
`is_in_share` (crates/sql/src/run/reach.rs) narrows only the rows that an UPDATE reads, and not the owner that it gives them. So B's part moves its rows into
A's share, and A's part, if it is later in the order or is resumed, changes them again.
Right outcome: every row is changed once, or a part that would move a row out of its share is refused.

The first case has no fault, and depends on which part comes first. In the second, A's part fails on a CHECK and is resumed, as the command advises.
The control is the same UPDATE with no change of owner.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[groups]\nPOOL = ["A", "B"]\n'

with cluster(CLUSTER) as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, "CREATE TABLE boxes (owner text, id integer, fee integer CHECK (fee < 1000), PRIMARY KEY (owner, id))")

    def fee_of_box(change, resumes):
        """B's box begins with a fee of 100, and the statement adds 10."""
        tidemark(folder, "each", "DELETE FROM boxes").check_returncode()
        sql(a, f"INSERT INTO boxes VALUES ('A', 1, {995 if resumes else 100})")
        sql(b, "INSERT INTO boxes VALUES ('B', 2, 100)")
        statement = f"UPDATE boxes SET {change}"
        first = tidemark(folder, "each", statement)
        if resumes and first.stdout.startswith("Run "):
            sql(a, "UPDATE boxes SET fee = 100 WHERE owner = 'A' AND id = 1")
            tidemark(folder, "each", statement, "--resume", first.stdout.split()[1])
        [(fee,)] = sql(b, "SET LOCAL tidemark.max_lag = 0; SELECT fee FROM boxes WHERE owner IN ('B', 'POOL') AND id = 2")
        return fee

    control = [fee_of_box("fee = fee + 10", resumes) for resumes in (False, True)]
    if control != [110, 110]:
        not_staged(f"the control gave {control}")
    plain = [fee_of_box("owner = 'POOL', fee = fee + 10", False) for _ in range(8)]
    resumed = fee_of_box("owner = 'POOL', fee = fee + 10", True)
verdict(max(*plain, resumed) > 110, f"100 + 10 came to {plain} in plain runs, and to {resumed} in a resumed one")
