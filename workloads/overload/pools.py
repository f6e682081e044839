"""Bookings write hot rows of groups: each takes a container and a chassis from pools that four ports share.

A cancellation puts a container back.
"""

import random
from collections import Counter
from collections.abc import Iterator

from common import Query, Zipf, check_numbers, draw_kind, quote
from driver import Call, Record

KINDS = 40
POPULARITY = Zipf(KINDS, 1.5)
MEMBERS = 4

SCHEMA = """
CREATE TABLE pools (grp text, kind integer, taken integer NOT NULL, returned integer NOT NULL, PRIMARY KEY (grp, kind));
CREATE TABLE chassis (grp text, yard integer, taken integer NOT NULL, PRIMARY KEY (grp, yard));
CREATE TABLE boxes (port text, grp text, kind integer, number integer, customer bigint NOT NULL, PRIMARY KEY (port, grp, kind, number));

CREATE FUNCTION quote(g text, k integer) RETURNS integer AS $$
BEGIN
    RETURN (SELECT taken - returned FROM pools WHERE grp = g AND kind = k);
END $$ LANGUAGE plpgsql;

CREATE FUNCTION book(here text, g text, k integer, hauler text, who bigint) RETURNS integer AS $$
DECLARE
    n integer;
BEGIN
    UPDATE pools SET taken = taken + 1 WHERE grp = g AND kind = k RETURNING taken INTO n;
    UPDATE chassis SET taken = taken + 1 WHERE grp = hauler AND yard = 1;
    INSERT INTO boxes VALUES (here, g, k, n, who);
    RETURN n;
END $$ LANGUAGE plpgsql;

CREATE FUNCTION cancel(g text, k integer) RETURNS integer AS $$
DECLARE
    n integer;
BEGIN
    UPDATE pools SET returned = returned + 1 WHERE grp = g AND kind = k RETURNING returned INTO n;
    RETURN n;
END $$ LANGUAGE plpgsql;
"""


class Workload:
    def __init__(self, ports: list[str]) -> None:
        self.ports = ports
        # Each group has one port in common with the next.
        starts = range(0, len(ports) - 1, MEMBERS - 1)
        self.groups = {f"POOL{number}": ports[start : start + MEMBERS] for number, start in enumerate(starts)}
        self.copies: dict[str, dict[str, list[str]]] = {}
        self.groups_of = {port: [group for group in self.groups if port in self.groups[group]] for port in ports}

    def load(self, port: str) -> list[str]:
        own = [group for group, members in self.groups.items() if members[0] == port]
        pools = [f"INSERT INTO pools SELECT '{group}', k, 0, 0 FROM generate_series(0, {KINDS - 1}) AS k" for group in own]
        return pools + [f"INSERT INTO chassis VALUES ('{group}', 1, 0)" for group in own]

    def draw(self, rng: random.Random, port: str) -> Call:
        group, kind = rng.choice(self.groups_of[port]), POPULARITY.draw(rng)
        action, hauler = draw_kind(rng), rng.choice(self.groups_of[port])
        if action == "quote":
            return quote(rng, f"SELECT quote('{group}', {kind})")
        if action == "cancel":
            return Call(action, (group, kind), f"SELECT cancel('{group}', {kind})")
        return Call(action, (group, kind), f"SELECT book('{port}', '{group}', {kind}, '{hauler}', {rng.getrandbits(40)})")

    def check(self, records: list[Record], query: Query) -> Iterator[str]:
        boxes: Counter[tuple[str, int]] = Counter()
        for port in self.ports:
            rows = query(port, f"SELECT grp, kind, count(*) FROM boxes WHERE port = '{port}' GROUP BY grp, kind")
            boxes.update({(group, kind): count for group, kind, count in rows})
        for group, members in self.groups.items():
            for member in members:
                for kind, taken in query(member, f"SELECT kind, taken FROM pools WHERE grp = '{group}'"):
                    if taken != boxes[group, kind]:
                        yield f"{member} has {taken} of {group}'s kind {kind} as taken, but {boxes[group, kind]} are"
        yield from check_numbers(records, "book", boxes)
        returned, hauled = {}, 0
        for group, (member, *_) in self.groups.items():
            rows = query(member, f"SELECT kind, returned FROM pools WHERE grp = '{group}'")
            returned.update({(group, kind): count for kind, count in rows})
            hauled += query(member, f"SELECT taken FROM chassis WHERE grp = '{group}'")[0][0]
        yield from check_numbers(records, "cancel", returned)
        if hauled != boxes.total():
            yield f"{hauled} chassis are taken, for {boxes.total()} containers"
