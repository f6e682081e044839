"""A port's own booking under a request id waits for a partner, and gets `55T01` while that is cut off, if it reads the partner's
berth plan and then calls `nextval`, or has an `ON CONFLICT DO NOTHING` that finds its row.

That is an ORM's usual order: load, draw a key, save. It is a first attempt, is not sold out, and writes only its own port's rows.
It takes only that the partner accepts this port's writes. The copy is eager, so the read itself needs nobody.

Class: promise
Promise: docs/forwarding.md: "Local writes pay nothing." Only a transaction "that finds nothing to write" is to ask the owners.
Cause: `ask_sites_about_request_id` (crates/session/src/transaction/states/forwarding.rs) takes any fruitless statement for the
request's outcome, also a `nextval` in a block that stays open, and so asks each owner whose rows have been read.
Right outcome: the bookings commit at once, as do the controls, which have no id or draw the key first.
A write that finds none of the partner's rows must still ask it.
"""

import time
import uuid

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = """
sites = { A = 1, B = 1 }
links.A.B = 150
copies.plans = { A = ["B"], B = ["A"] }
settings.order = ["B", "A"]
accepts_writes.A = ["B"]
"""
SCHEMA = """
CREATE TABLE plans (port text, berth int, state text, PRIMARY KEY (port, berth));
CREATE TABLE bookings (port text, id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (port, id));
CREATE TABLE customers (port text, name text, PRIMARY KEY (port, name));
CREATE SEQUENCE keys;
INSERT INTO plans VALUES ('A', 1, 'open');
"""
ID, READ, DRAW = (
    "SELECT tidemark.request_id('{}')",
    "SELECT state FROM plans WHERE port = 'A' AND berth = 1",
    "SELECT nextval('keys')",
)
CUSTOMER = "INSERT INTO customers VALUES ('B', 'ann') ON CONFLICT DO NOTHING"
CONTROLS = {"no id": [READ, DRAW], "nextval first": [ID, DRAW, READ]}
DUPLICATE = "INSERT INTO customers VALUES ('B', 'ann')"
BOOKINGS = {
    "nextval": [ID, READ, DRAW],
    "nextval in the read": [ID, READ.replace("state", "state, nextval('keys')")],
    "ON CONFLICT": [ID, READ, CUSTOMER],
    "a DELETE of no row": [ID, READ, "DELETE FROM customers WHERE port = 'B' AND name = 'bob'"],
    "a duplicate under a savepoint": [ID, READ, "SAVEPOINT s", DUPLICATE, "ROLLBACK TO s"],
}
SOLD_OUT = "UPDATE plans SET state = 'sold' WHERE port = 'A' AND berth = 1 AND state = 'free'"


def book(statements):
    """How it ends, and after how many milliseconds."""
    began = time.monotonic()
    for text in ["BEGIN", *statements, "INSERT INTO bookings (port) VALUES ('B')", "COMMIT"]:
        if isinstance(answer := attempt(desk, text.format(uuid.uuid4())), str) and (text, answer) != (DUPLICATE, "23505"):
            sql(desk, "ROLLBACK")
            break
    return answer if isinstance(answer, str) else "booked", round((time.monotonic() - began) * 1000)


def book_all(forms):
    return {name: book(it) for name, it in forms.items()}


with cluster(TOML, "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    desk = connect(sites["B"])
    sql(desk, f"{CUSTOMER}; {DRAW}")
    time.sleep(2)
    healthy = book_all(CONTROLS | BOOKINGS)
    tidemark(folder, "fault", "partition", "A", "B").check_returncode()
    time.sleep(4)
    controls, seen = book_all(CONTROLS), book_all(BOOKINGS)
    if any(end != "booked" for end, _ in controls.values()):
        not_staged(f"in the cut the controls got {controls}")
    if (sold_out := book([ID, READ, DRAW, SOLD_OUT])[0]) != "55T01":
        verdict(True, f"a block that found the partner sold out did not ask it: {sold_out}")
    is_refused = any(end != "booked" for end, _ in seen.values())
    verdict(is_refused, f"in the cut they got {seen}, and the controls {controls}. With no fault: {healthy}")
