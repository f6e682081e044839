"""The audit log holds a role's password in clear, if a DO block passes it to a procedure that makes the role.

Class: security. That is the only way to call such a procedure: the refusal of a bare CALL says to put it in a DO block.
Promise: "No view or log holds a password".
Cause: `for_log` (crates/sql/src/outline.rs) hides a block's constants only if its own text has the word, and not if the block has in
fact set a password.
Right outcome: the log has no password.
The control has the same EXECUTE in the block itself.
"""

import time

from defaults import cluster, connect, not_staged, sql, verdict

MAKE = "EXECUTE format('CREATE USER %I PASSWORD %L', {}, {})"


def is_logged(steps):
    with open(sites["A"]["nodes"][0]["log"]) as log:
        log.read()
        sql(admin, f"DO $$ BEGIN {steps}; END $$")
        time.sleep(1)
        return "a long secret" in log.read()


with cluster("[sites]\nA = 1\n") as (folder, sites):
    admin = connect(sites["A"])
    sql(admin, f"CREATE PROCEDURE add_user(name text, pw text) LANGUAGE plpgsql AS $$ BEGIN {MAKE.format('name', 'pw')}; END $$")
    if is_logged(MAKE.format("'ann'", "'a long secret'")):
        not_staged("the control's password is in the log")
    is_shown = is_logged("CALL add_user('bob', 'a long secret')")
    connect(sites["A"], user="bob", password="a long secret").close()
    verdict(is_shown, f"bob's password is in the log: {is_shown}")
