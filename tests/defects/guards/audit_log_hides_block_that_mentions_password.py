"""The audit log hides what a DO block does if the letters `password` are anywhere in it, as in a column's name or a comment. For a body
in an E'' string the whole line is `DO`.

Class: security. No role gets a password here, and at d35c3701 each line had the GRANT.
Promise: docs/statements.md: a line for each `DO` block that has changed the schema or roles, with "the first 4 KiB of the `statement`".
Cause: `for_log` (crates/sql/src/outline.rs) asks only `contains("password")`, where `without_password` wants CREATE or ALTER, then
ROLE, then the whole word. `block_without_constants` hides each text of EXECUTE, and takes a body that starts with `E'` for empty.
Right outcome: each line names `tidemark_admin`.
The control's column has another name.
"""

import time

from defaults import cluster, connect, not_staged, sql, verdict

BLOCK = "DO $$ BEGIN ALTER TABLE users ADD {} text; EXECUTE 'GRANT tidemark_admin TO ann'; END $$"
BLOCKS = {
    "control": BLOCK.format("pin_hash"),
    "column": BLOCK.format("password_hash"),
    "comment": "DO E'BEGIN GRANT tidemark_admin TO ann; /* her password stays */ END'",
}


def audited(text):
    with open(sites["A"]["nodes"][0]["log"]) as log:
        log.read()
        sql(admin, text)
        time.sleep(1)
        return "".join({line.partition("statement=")[2].strip() for line in log if "tidemark::audit: " in line})


with cluster("[sites]\nA = 1\n") as (folder, sites):
    admin = connect(sites["A"])
    sql(admin, "CREATE TABLE users (id int PRIMARY KEY); CREATE USER ann")
    lines = {name: audited(text) for name, text in BLOCKS.items()}
    if "tidemark_admin" not in lines.pop("control"):
        not_staged("the control's GRANT is not in the log")
    verdict(
        any("tidemark_admin" not in line for line in lines.values()), f"ann was made an administrator, and the log has {lines}"
    )
