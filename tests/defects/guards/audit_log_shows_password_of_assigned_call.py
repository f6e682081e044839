"""The audit log shows a password that a DO block gives to a function by `:=` or `SELECT INTO`, or to a procedure by `EXECUTE 'CALL ...'`.

Class: security
Promise: docs/statements.md hides the constants of a block that may give a password, as it does for `PERFORM add_user(...)`.
Cause: `may_give_password` in crates/sql/src/outline.rs knows a call only by the bare words CALL and PERFORM.
Right outcome: no password is in the log.
The control calls the same function with PERFORM.
"""

import time

from defaults import cluster, connect, not_staged, sql, verdict

BODY = "EXECUTE format('CREATE USER %I PASSWORD %L', name, secret);"
STEPS = {
    "control": "PERFORM add_user('u0', 'secret of control')",
    "assignment": "made := add_user('u1', 'secret of assignment')",
    "into": "SELECT add_user('u2', 'secret of into') INTO made",
    "execute": "EXECUTE 'CALL put_user(''u3'', ''secret of execute'')'",
}

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, f"CREATE FUNCTION add_user(name text, secret text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN {BODY} RETURN 1; END $$")
    sql(a, f"CREATE PROCEDURE put_user(name text, secret text) LANGUAGE plpgsql AS $$ BEGIN {BODY} END $$")
    for step in STEPS.values():
        sql(a, f"DO $$ DECLARE made int; BEGIN {step}; END $$")
    time.sleep(0.5)
    log = open(sites["A"]["nodes"][0]["log"]).read()
    shown = [form for form in STEPS if f"secret of {form}" in log]
    if "control" in shown or "PERFORM add_user" not in log:
        not_staged("the control is not logged without its password")
    verdict(bool(shown), f"the log has the passwords of these forms: {shown}")
