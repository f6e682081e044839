"""The repeat of a block that inserts a parent and then a child with the returned key is told, once the first attempt commits,
that its id is another request's and that "Nothing was written", so a client that follows the hint books twice.

Class: wrong
Promise: docs/request-ids.md: "Make one id for each request ... The transaction takes effect at most once at its site". "If two
attempts overlap, the later gets `55T05` at COMMIT". The next sentence excuses this case, but docs/errors.md says of `55T06`
only "Give each request its own id". The two attempts differ only in a value that the server gave them.
Cause: crates/executor/src/request_id.rs, `RequestId::compare`, compares the whole of both blocks, also past the first answer
that differed.
Right outcome: the later attempt gets `55T05` or `40001`, as a repeat that begins after the commit does, and there is one
booking. The control repeats after the first attempt has committed.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def begin(connection, request, customer):
    """Returns the SQLSTATE that stopped the block, if any."""
    sql(connection, "BEGIN")
    sql(connection, f"SET LOCAL tidemark.request_id = '{request}'")
    made = attempt(connection, f"INSERT INTO bookings (customer) VALUES ('{customer}') RETURNING id")
    done = made if isinstance(made, str) else attempt(connection, f"INSERT INTO boxes VALUES ({made[0][0]}, 1)")
    return done if isinstance(done, str) else None


def end(connection, error):
    done = attempt(connection, "ROLLBACK" if error else "COMMIT")
    return error or (done if isinstance(done, str) else None)


def book(customer, overlaps):
    """The client has given up its first connection, whose COMMIT is still on its way."""
    first, second = connect(sites["A"]), connect(sites["A"])
    if begin(first, customer, customer):
        not_staged("the first attempt failed")
    if not overlaps:
        sql(first, "COMMIT")
    error = begin(second, customer, customer)
    if overlaps:
        sql(first, "COMMIT")
    if (told := end(second, error)) == "55T06":
        end(second, begin(second, f"{customer}-2", customer))
    return told, sql(second, f"SELECT count(*) FROM bookings WHERE customer = '{customer}'")[0][0]


with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    sql(
        connect(sites["A"]),
        "CREATE TABLE bookings (id serial PRIMARY KEY, customer text); CREATE TABLE boxes (booking int REFERENCES bookings, n int, PRIMARY KEY (booking, n))",
    )
    control, seen = book("ann", False), book("bob", True)
if control != ("55T05", 1):
    not_staged(f"the control has {control}")
verdict(
    seen[1] != 1,
    f"the overlapping repeat got {seen[0]}, and the customer has {seen[1]} bookings; a later repeat got {control[0]}",
)
