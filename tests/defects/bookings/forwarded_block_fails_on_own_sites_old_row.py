"""A forwarded block's write fails on an old version of a row of the client's own site, whose change that site had answered before
the block began.

B raises a customer's credit, and answers. Another connection at B then begins a block that writes A's orders. Its first write
finds nothing to do. Its second reads the credit, is given the old one, and breaks a CHECK. A new customer gets `23503` from a
foreign key in the same way. Without the first statement the write succeeds. It takes no fault, only that A's clock trails a
far port's, and that B's table is one that bookings write.

Class: wrong
Promise: docs/freshness.md: "A transaction that can write sees all that any site had answered before it started. [...] That
also holds for a write that fails or changes nothing, with or without BEGIN." docs/transactions.md: "No write fails because its
view is too old."
Cause: `Transaction::needs_owner` (crates/session/src/transaction/route.rs) trusts a rehearsal's error or empty write once the
block has had one run at the owner, if all the *copies* that it has read are the owner's. `copies_relied_on` leaves out the
site's own rows. The rehearsal reads those at the position of A's copy, which is behind B's present, and the owner's run had
read none of them, so nothing made it fresh for them.
Right outcome: the insert succeeds, as in the control, or gets `55T02` or `40001`.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
[sites]
A = 1
B = 1
C = 1
[links]
A = { B = 20, C = 150 }
B = { C = 150 }
[copies.customers]
B = ["A"]
[copies.weather]
C = ["A"]
[report_copies.orders]
A = ["B"]
[accepts_writes]
A = ["B"]
[settings]
late_tables = ["customers"]
"""
SCHEMA = """
CREATE TABLE weather (port text, day int, PRIMARY KEY (port, day));
CREATE TABLE customers (port text, id int, credit int, PRIMARY KEY (port, id));
CREATE TABLE orders (port text, id int, credit int CHECK (credit > 0), PRIMARY KEY (port, id));
"""
customers = iter(range(1, 100))


def order_after_credit(has_idle_write):
    customer, desk = next(customers), connect(sites["B"])
    time.sleep(0.4)
    sql(clerk, f"UPDATE customers SET credit = 500 WHERE port = 'B' AND id = {customer}")
    sql(desk, "BEGIN")
    if has_idle_write:
        sql(desk, "INSERT INTO orders VALUES ('A', 0, 1) ON CONFLICT DO NOTHING")
    answer = attempt(desk, f"INSERT INTO orders SELECT 'A', id, credit FROM customers WHERE port = 'B' AND id = {customer}")
    ending = attempt(desk, "COMMIT")
    return answer if ending == -1 else ending


with cluster(TOML, "--memory", "256") as (folder, sites):
    owner, clerk = connect(sites["A"]), connect(sites["B"])
    sql(owner, SCHEMA)
    sql(owner, "INSERT INTO orders VALUES ('A', 0, 1)")
    sql(clerk, "INSERT INTO customers SELECT 'B', n, 0 FROM generate_series(1, 99) n")
    time.sleep(2)
    control = [order_after_credit(False) for _ in range(4)]
    if "23514" in control:
        not_staged(f"the control gave {control}")
    seen = [order_after_credit(True) for _ in range(8)]
    verdict(
        "23514" in seen, f"after the credit had been answered, the inserts gave {seen}, and without the first write {control}"
    )
