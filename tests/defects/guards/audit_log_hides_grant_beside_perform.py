"""Any PERFORM or CALL in a DO block keeps out of the audit log what its dynamic GRANT gave, and to whom.

Class: security. d35c3701 logs the block whole.
Promise: docs/runbook-data.md finds who did what in the audit log. docs/statements.md admits that such a block has no constants.
Cause: `may_give_password` in crates/sql/src/outline.rs takes every PERFORM for one that may give a password, even
a test of existence. `show_without_constants` then keeps only the first string after EXECUTE, and no line tells what was executed.
Right outcome: some line of the audit log names the table and the role.
The control tests with EXISTS.
"""

import time

from defaults import cluster, connect, not_staged, sql, verdict


def logged(name, test):
    sql(a, f"CREATE TABLE {name}_rates (id int PRIMARY KEY); CREATE USER {name}_clerk")
    grant = f"EXECUTE format('GRANT ALL ON %I TO %I', '{name}_rates', '{name}_clerk')"
    sql(a, f"DO $$ BEGIN {test} THEN {grant}; END IF; END $$")
    time.sleep(0.5)
    lines = [line for line in open(sites["A"]["nodes"][0]["log"]) if "tidemark::audit" in line and "GRANT" in line]
    return any(f"{name}_rates" in line and f"{name}_clerk" in line for line in lines), lines[-1].partition("statement=")[
        2
    ].strip()


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    if not logged("first", "IF EXISTS (SELECT 1 FROM pg_roles)")[0]:
        not_staged("the control is not logged")
    is_named, line = logged("second", "PERFORM 1 FROM pg_roles; IF FOUND")
    verdict(not is_named, f"the log has {line}")
