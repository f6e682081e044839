"""After one booking of 64 rows, bookings of one row that begin with the same statement get about a tenth of their share under
load, although no wide write is running.

Two functions have the same body, and each has a crowd of 60. One was once called for 64 rows, some seconds before the load
began.

Class: promise
Promise: docs/overload.md: statements like a wide write wait before any others if "Writes of 64 rows or more crowd out others".
If only "Work queues at the leader", then "All of the site's new writes and blocks" wait alike.
Cause: crates/front/src/door.rs, `note_answer`, gives a statement's shape the wide door at its first wide answer, and nothing
takes that back until there are 64 kinds. That door shrinks first, and down to 2 places, at any sign of a queue.
Right outcome: the two crowds get shares within a factor of three, as they do in the control, which runs before the wide write.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from defaults import attempt, cluster, connect, not_staged, sql, verdict

FUNCTION = """CREATE FUNCTION {}(boxes int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE price bigint := 0;
BEGIN
    FOR i IN 1..30000 LOOP price := price + 1; END LOOP;
    INSERT INTO bookings (port) SELECT 'A' FROM generate_series(1, boxes);
END $$"""


def client(function, began):
    connection, count = connect(sites["A"]), 0
    while (age := time.monotonic() - began) < 8:
        is_booked = isinstance(attempt(connection, f"SELECT {function}(1)"), list)
        count += is_booked and age > 3
        if not is_booked:
            time.sleep(0.05)
    return count


def shares():
    began = time.monotonic()
    with ThreadPoolExecutor(120) as pool:
        counts = list(pool.map(lambda it: client(it, began), ["book", "reserve"] * 60))
    return sum(counts[::2]), sum(counts[1::2])


with cluster("[sites]\nA = 1\n", "--memory", "512") as (folder, sites):
    sql(a := connect(sites["A"]), "CREATE TABLE bookings (port text, id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (port, id))")
    sql(a, FUNCTION.format("book"))
    sql(a, FUNCTION.format("reserve"))
    control = shares()
    time.sleep(2)
    sql(a, "SELECT book(64)")
    time.sleep(10)
    seen = shares()
if not (0 < max(control) < 2 * min(control)):
    not_staged(f"before the wide write the shares were {control}")
verdict(3 * seen[0] < seen[1], f"in 5 s the two crowds booked {control} before the wide write, and {seen} after it")
