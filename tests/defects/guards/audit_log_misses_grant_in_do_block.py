"""A DO block that makes an administrator leaves no line of a change of roles in the audit log, and none at all that says that it
has committed, or where it came from.

Class: security. Migrations send their GRANTs and DROPs in just this way. The leader logs only "a large write" that "may
commit", with no rows and no origin.
Promise: docs/statements.md: `a change of the schema or of roles` is written for "Each CREATE, ALTER, DROP, GRANT, REVOKE,
TRUNCATE and COMMENT that runs, whether or not it succeeds", with its `origin` and `outcome`, and "The client's own node writes
each line, before it answers".
Cause: crates/front/src/ledger.rs goes by `Statement::changes_schema` (crates/executor/src/program.rs), which looks only at the
first word. DDL under DO is new.
Right outcome: a line `a change of the schema or of roles` with `outcome="committed"` for the block.
The control sends the same GRANT by itself.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def audited(text):
    """The audit lines that a statement leaves at the site's nodes."""
    logs = [open(node["log"]) for node in sites["A"]["nodes"]]
    for log in logs:
        log.read()
    sql(admin, text)
    time.sleep(1)
    return [line.split("tidemark::audit: ")[1].strip() for log in logs for line in log if "tidemark::audit: " in line]


def has_change(lines):
    return any(line.startswith("a change of the schema or of roles") and 'outcome="committed"' in line for line in lines)


with cluster("[sites]\nA = 3\n", "--memory", "256") as (folder, sites):
    admin = connect(sites["A"])
    sql(admin, "CREATE USER ann PASSWORD 'a long secret'; CREATE USER bob PASSWORD 'a long secret'")
    control = audited("GRANT tidemark_admin TO ann")
    if not has_change(control):
        not_staged(f"the control left {control}")
    lines = audited("DO $$ BEGIN GRANT tidemark_admin TO bob; END $$")
    if attempt(connect(sites["A"], user="bob", password="a long secret"), "CREATE TABLE proof (id integer)") != (-1):
        not_staged("bob is no administrator")
    verdict(not has_change(lines), f"bob has become an administrator, and the audit log has {lines}")
