"""The audit log cuts a DO block off at the word PASSWORD. So it hides the GRANT that follows, and shows a password that comes before.

Class: security. Both are the usual ways in which a migration makes a role.
Promise: "No view or log holds a password", and docs/statements.md: a line is written for "Each CREATE, ALTER, DROP, GRANT, REVOKE".
Cause: `for_log` (crates/sql/src/outline.rs) keeps all of a block's text up to that word, and nothing after it. The block has one line
with its own text, and the statements that it runs have none.
Right outcome: the log names `tidemark_admin`, and has no password.
The control sends the same statements by themselves.
"""

import time

from defaults import cluster, connect, not_staged, sql, verdict


def audited(text):
    with open(sites["A"]["nodes"][0]["log"]) as log:
        log.read()
        sql(admin, text)
        time.sleep(1)
        return "".join(line for line in log if "tidemark::audit: " in line)


with cluster("[sites]\nA = 1\n") as (folder, sites):
    admin = connect(sites["A"])
    control = audited("CREATE USER ann PASSWORD 'a long secret'; GRANT tidemark_admin TO ann")
    if "GRANT tidemark_admin TO ann" not in control or "a long secret" in control:
        not_staged(f"the control left {control}")
    granted = audited("DO $$ BEGIN CREATE USER bob PASSWORD 'a long secret'; GRANT tidemark_admin TO bob; END $$")
    made = audited("DO $$ DECLARE pw text := 'a long secret'; BEGIN EXECUTE format('CREATE USER cay PASSWORD %L', pw); END $$")
    hides_grant, shows_password = "tidemark_admin" not in granted, "a long secret" in made
    verdict(hides_grant or shows_password, f"the log hides the GRANT: {hides_grant}; it shows the password: {shows_password}")
