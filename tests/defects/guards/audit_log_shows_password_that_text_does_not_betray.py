"""The audit log shows a password that is passed to code which the statement's words do not give away.

Class: security
Promise: docs/statements.md: no log holds a password that a statement gives a role.
Cause: crates/sql/src/outline.rs hid constants only in a block whose words looked like a call of a user's function.
Right outcome: no password is in the log.
The control calls the function plainly.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

BODY = "LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('ALTER USER ann PASSWORD %L', {}); RETURN NULL; END $$"
FORMS = {
    "control": "DO $$ BEGIN PERFORM pw('secret of control'); END $$",
    "table": "CREATE TABLE made AS SELECT pw('secret of table')",
    "bracket": r"DO E'BEGIN PERFORM pw\x28''secret of bracket''); END'",
    "quote": r"DO E'BEGIN PERFORM pw(\x27secret of quote\x27); END'",
    "builtin": "DO $$ BEGIN PERFORM lower('secret of builtin', 1); END $$",
    "trigger": "DO $$ BEGIN INSERT INTO wishes VALUES ('secret of trigger'); END $$",
}

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE USER ann; CREATE TABLE wishes (wish text PRIMARY KEY)")
    sql(a, "CREATE FUNCTION pw(given text) RETURNS int " + BODY.format("given"))
    sql(a, "CREATE FUNCTION lower(given text, more int) RETURNS int " + BODY.format("given"))
    sql(a, "CREATE FUNCTION grant_wish() RETURNS trigger " + BODY.format("NEW.wish"))
    sql(a, "CREATE TRIGGER granting BEFORE INSERT ON wishes FOR EACH ROW EXECUTE FUNCTION grant_wish()")
    for text in FORMS.values():
        attempt(a, text)
    time.sleep(0.5)
    log = open(sites["A"]["nodes"][0]["log"]).read()
shown = [form for form in FORMS if f"secret of {form}" in log]
if "control" in shown or "PERFORM pw" not in log:
    not_staged("the control is not logged without its password")
verdict(bool(shown), f"the log has the passwords of these forms: {shown}")
