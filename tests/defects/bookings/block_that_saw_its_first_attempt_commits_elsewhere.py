"""A block's repeat at another port sees in a copy that its first attempt took the last slot, joins that port's waiting list
instead, and commits. One id takes effect twice.

The attempts do not overlap, and there is no fault. The same logic as a function gets the first answer, and as a block at the
same port it is refused.

Class: wrong
Promise: docs/forwarding.md: attempts that "are sent to different ports, and choose different owners" take effect "perhaps at
each, unless the later has seen the earlier's write in a copy". Its example is one "that sells at one port, or else joins a
waiting list at another".
Cause: `RequestId::look_elsewhere` (crates/executor/src/request_id.rs) finds the first attempt's receipt, but compares whole
blocks. The repeat has gone on with other statements because of what it saw, so it counts as another request, which "is no
obstacle". `request_id_to_look_up` (crates/session/src/transaction/states/forwarding.rs) knows that only a block's first query
is sure to be the same, but serves only blocks that write nothing.
Right outcome: the repeat gets `55T05`, `55T06` or `40003`, and the waiting list stays empty, as in the controls.
"""

import time

import psycopg2
from defaults import cluster, connect, not_staged, sql, verdict

TOML = """
[sites]
A = 1
B = 1
C = 1
[links]
A = { B = 20, C = 20 }
B = { C = 20 }
[copies.sailings]
A = ["B", "C"]
[accepts_writes]
A = ["B", "C"]
"""
SCHEMA = """
CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage));
CREATE TABLE waiting (port text, voyage int, PRIMARY KEY (port, voyage));
INSERT INTO sailings SELECT 'A', n, 1 FROM generate_series(1, 9) n;
CREATE FUNCTION book(wanted int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    UPDATE sailings SET free = free - 1 WHERE port = 'A' AND voyage = wanted AND free > 0;
    IF FOUND THEN RETURN 'booked'; END IF;
    INSERT INTO waiting VALUES (tidemark.local_site(), wanted);
    RETURN 'waiting';
END $$;
"""


def as_call(connection, voyage):
    return sql(connection, f"SELECT tidemark.request_id('booking-{voyage}'), book({voyage})")[0][1]


def as_block(connection, voyage):
    row = f"WHERE port = 'A' AND voyage = {voyage}"
    sql(connection, "BEGIN")
    sql(connection, f"SELECT tidemark.request_id('booking-{voyage}')")
    [(has_room,)] = sql(connection, f"SELECT free > 0 FROM sailings {row}")
    sql(
        connection,
        f"UPDATE sailings SET free = free - 1 {row}"
        if has_room
        else f"INSERT INTO waiting VALUES (tidemark.local_site(), {voyage})",
    )
    sql(connection, "COMMIT")
    return "booked" if has_room else "waiting"


def repeat(form, voyage, port):
    """What the repeat at `port` is told, and whether it has joined the waiting list."""
    if form(connect(sites["B"]), voyage) != "booked":
        not_staged("a first attempt did not book")
    time.sleep(1)
    try:
        answer = form(connect(sites[port]), voyage)
    except psycopg2.Error as error:
        answer = error.pgcode
    return answer, sql(connect(sites[port]), f"DELETE FROM waiting WHERE port = '{port}' AND voyage = {voyage}") > 0


with cluster(TOML, "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    time.sleep(1)
    controls = [repeat(as_call, 1, "C"), repeat(as_block, 2, "B")]
    if any(has_joined for _, has_joined in controls):
        not_staged(f"the controls gave {controls}")
    seen = repeat(as_block, 3, "C")
    verdict(
        seen[1], f"after a booking at B, the block's repeat at C gave {seen}; a call's at C and the block's at B gave {controls}"
    )
