"""A writer that makes temporary tables and selects their whole rows fills a gibibyte of the node's memory for good, outside its
budget. From then on any role's write that fires a new trigger gets 53200, until the node is restarted.

Class: crash. Each transaction is rolled back, and the writer's connection is closed before the others are tried.
Promise: docs/sizing.md: the budget is kept at 1,280 MiB or more, and a change of the schema leaves "a few hundred bytes".
docs/roles.md: "a role gets only a share of a node".
Cause: `Table::row_type` (crates/sql/src/catalog/user_type.rs) gives a temporary table's rows a `UserType`, which
`UserType::new` (crates/value/src/user_type.rs) keeps for the life of the process. Once that store has `KEPT_BYTES_MAX`, no
type and no table's row can be defined at the node.
Right outcome: the administrator's write works afterwards.
The control makes as many of the same tables as it can in 5 s and counts their rows, and the write works.
"""

import itertools
import time

from defaults import attempt, cap_memory, cluster, connect, not_staged, sql, verdict

NUMBERS = itertools.count()


def churn(query, tables):
    """How many tables it has made, and what the last gave."""
    desk, count, answer = connect(sites["A"], user="desk", password="a long secret"), 0, []
    while count < tables and isinstance(answer, list) and rss_mib() < 2500:
        count, number = count + 1, next(NUMBERS)
        columns = ", ".join(f'"{number}_{i}_{chr(127) * 52}" integer' for i in range(1500))
        answer = attempt(desk, f"BEGIN; CREATE TEMP TABLE t ({columns}); {query}")
        sql(desk, "ROLLBACK")
    desk.close()
    return count, answer


def rss_mib():
    return int(open(f"/proc/{node['pid']}/status").read().split("VmRSS:")[1].split()[0]) >> 10


with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    node, admin = cap_memory(sites["A"]["nodes"][0]), connect(sites["A"])
    sql(admin, "CREATE USER desk PASSWORD 'a long secret' IN ROLE tidemark_writer")
    sql(admin, "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'")
    for table in ["berths", "bookings"]:
        sql(
            admin,
            f"CREATE TABLE {table} (id integer PRIMARY KEY); CREATE TRIGGER touch BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION touch()",
        )
    made, _ = churn("SELECT count(*) FROM t", 150)
    before, control = rss_mib(), attempt(admin, "INSERT INTO berths VALUES (1)")
    if control != 1:
        not_staged(f"the control gave {control}")
    count, last = churn("SELECT to_jsonb(t) FROM t", 1200)
    time.sleep(1)
    written = attempt(admin, "ALTER TABLE bookings ADD COLUMN teu integer; INSERT INTO bookings VALUES (1)")
    grown = rss_mib() - before
    verdict(
        written != 1 or grown > 400,
        f"after {count} tables, of which the last gave {last}, the node has grown by {grown} MiB and the administrator's write gives {written}; {made} in the control left it at {before}",
    )
