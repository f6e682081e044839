"""With 150 groups and 1,000 listed tables, `retire --lost` never ends: the survivors refuse its messages, and drop their connections.

Class: promise
Promise: docs/lost-port.md: `retire` "can be run again", and needs only half the ports. The cluster file takes 1,000 tables and
  10,000 groups, and `up` starts this one. The removal, which cannot be undone, may pass first and leave the groups' rows sealed.
Cause: each proposal of the retirement has whole plans, and `Loss` (crates/base/src/placement/retiring.rs) has entries for each table and
  owner. `check_weight` (crates/base/src/encoding.rs) takes it for a dishonest message: "its ... bytes have too many items". The
  receiver drops the connection, and the proposer sends it again. Nothing compares a placement with that bound when it is made.
Right outcome: the port is retired, as in the control with two groups.
"""

from pathlib import Path

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

SITES = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 2, C = 2 }\nB = { C = 2 }\n"


def retire(groups):
    toml = SITES + "[groups]\n" + "".join(f'G{k} = ["A", "B"]\n' for k in range(groups))
    toml += "".join(f'[report_copies.t{k}]\nB = ["C"]\n' for k in range(1000))
    with cluster(toml, "--memory", "1280") as (folder, sites):
        connection = connect(sites["A"])
        sql(connection, "SET statement_timeout = '30s'; CREATE TABLE t0 (owner text, id int, PRIMARY KEY (owner, id))")
        tidemark(folder, "fault", "kill", "B").check_returncode()
        done = tidemark(folder, "retire", "B", "--heir", "C", "--yes", "--lost", "--accept", "--timeout", "240")
        dropped = sum(log.read_text().count("too many items") for log in Path(folder, "logs").iterdir())
        return done.returncode, dropped, attempt(connection, "INSERT INTO t0 VALUES ('G0', 1)"), done.stderr.splitlines()[-1]


if (control := retire(2))[:3] != (0, 0, 1):
    not_staged(f"the control got {control}")
code, dropped, write, said = retire(150)
if code and not dropped:
    not_staged(f"it failed for another reason: {said}")
verdict(code != 0, f"retire exits with {code}, {dropped} connections were dropped, and a write to a group gets {write}. {said}")
