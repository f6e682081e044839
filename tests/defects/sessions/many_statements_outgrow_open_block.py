"""A block that writes the promised 100,000 rows (P8) in many small statements is refused, if its table has many indexes.

Between statements, its writes count against its role's memory for clients (`hold_writes`, crates/session/src/transaction/local.rs).
The replays that come before the refusal take most of this script's time.
"""
from common import attempt, cluster, connect, sql, verdict

COLUMNS = "abcdefgh"
with cluster("[sites]\nA = 1\n", "--memory", "1024") as (_, sites):
    client = connect(sites["A"])
    sql(client, f"CREATE TABLE t (id int PRIMARY KEY, {', '.join(f'{column} int' for column in COLUMNS)})")
    sql(client, "".join(f"CREATE INDEX ON t ({column});" for column in COLUMNS))
    sql(client, "SET statement_timeout = '100s'; BEGIN")
    inserts = [f"INSERT INTO t SELECT i{', i' * len(COLUMNS)} FROM generate_series({first}, {first + 99}) i" for first in range(0, 100_000, 100)]
    for number, text in enumerate([*inserts, "COMMIT"]):
        if isinstance(answer := attempt(client, text), str):
            verdict(True, f"{answer} after {100 * number} rows")
    verdict(False, "100,000 rows were committed")
