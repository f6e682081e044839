"""A flood of INSERTs with lists of varying length passes the door, and light blocks wait or get `53T01` in its place.

Such statements are what an ORM's bulk insert sends. The desks' blocks change one row each, and are a few percent of the leader's
work.

Class: promise
Promise: C54 and docs/overload.md: a site "holds back the kinds of transaction that bring it the most ... and refuses the excess.
Other kinds ... go first."
Cause: crates/session/src/forecast.rs, `StatementShape::of`, makes a kind of each length of list. Each of those keeps `PLACES_MIN`
places, and lets in whoever has waited for 1.5 s (crates/session/src/door/kind.rs, `move_limit`), so together they are hardly limited.
`State::least_blamed` ranks the desks above each of them, and shrinks the desks' limit for as long as the leader stays full.
Right outcome: the flood is held back and refused, and the desks are not.
In the control every list has the mean length.
"""

import random

from _desks import flood_and_desks, make_tables
from defaults import cluster, connect, sql, verdict


async def insert_list(connection, _number):
    await connection.execute("INSERT INTO events (weight) VALUES " + ", ".join(["(1)"] * random.choice(lengths)))


with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    make_tables(site)
    sql(connect(site), "CREATE TABLE events (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), weight int)")
    lengths = [200]
    _, control = flood_and_desks(site, site, job=insert_list, jobs=600)
    lengths = range(50, 350)
    flood, seen = flood_and_desks(site, site, job=insert_list, jobs=600)
is_hurt = "53T01" in seen or seen.get("ok", 0) < 0.7 * control.get("ok", 0)
verdict(is_hurt, f"beside lists of 300 lengths the desks got {seen}, and beside those of one {control}; flood: {flood}")
