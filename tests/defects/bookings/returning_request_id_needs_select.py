"""A role that may only INSERT is refused the manual's form `INSERT ... RETURNING tidemark.request_id(...)`, as it is any
RETURNING that reads no column.

Class: promise
Promise: docs/request-ids.md lists that form, and docs/roles.md says: "Statements need what they need in PostgreSQL."
PostgreSQL 15 asks for SELECT only if RETURNING reads a column of the table. So the role must be given SELECT on rows that it
should not see.
Cause: crates/sql/src/compile/write.rs demands SELECT on the target for any RETURNING list.
Right outcome: both inserts commit.
The control has no RETURNING.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    sql(connect(site), "CREATE TABLE scans (box text); CREATE USER gate PASSWORD 'a long secret'; GRANT INSERT ON scans TO gate")
    gate = connect(site, user="gate", password="a long secret")
    if (control := attempt(gate, "SET tidemark.request_id = 'one'; INSERT INTO scans VALUES ('a')")) != 1:
        not_staged(f"the control gave {control}")
    answers = [
        attempt(gate, f"INSERT INTO scans VALUES ('b') RETURNING {output}") for output in ("tidemark.request_id('two')", "1")
    ]
verdict(answers != [[("two",)], [(1,)]], f"RETURNING tidemark.request_id('two') and RETURNING 1 gave {answers}")
