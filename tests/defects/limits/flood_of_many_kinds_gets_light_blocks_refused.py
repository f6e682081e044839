"""A flood of INSERTs in a hundred wordings passes the door, and light blocks wait or get `53T01` in its place.

Class: promise
Promise: C54 and docs/overload.md: a site "holds back the kinds of transaction that bring it the most ... and refuses the excess.
Other kinds ... go first."
Cause: crates/session/src/door/state.rs, `least_blamed`, ranks the desks above each of the flood's kinds. Each of those also keeps
`PLACES_MIN` places, so together they are hardly limited.
Right outcome: the flood is held back and refused, and the desks are not.
In the control the flood has one wording.
"""

import random

from _desks import flood_and_desks, make_tables
from defaults import cluster, connect, sql, verdict


async def insert_list(connection, _number):
    alias = "".join(random.choices(letters, k=2))
    await connection.execute(f"INSERT INTO events AS events_{alias} (weight) VALUES " + ", ".join(["(1)"] * 200))


with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    make_tables(site)
    sql(connect(site), "CREATE TABLE events (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), weight int)")
    letters = "a"
    _, control = flood_and_desks(site, site, job=insert_list, jobs=600)
    letters = "abcdefghij"
    flood, seen = flood_and_desks(site, site, job=insert_list, jobs=600)
is_hurt = "53T01" in seen or seen.get("ok", 0) < 0.7 * control.get("ok", 0)
verdict(is_hurt, f"beside a hundred wordings the desks got {seen}, and beside one {control}; flood: {flood}")
