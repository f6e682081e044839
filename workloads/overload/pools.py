"""Bookings write hot rows of groups: each takes a container from a pool that four ports share."""

import random
from collections import Counter
from collections.abc import Iterator

from common import Query, Zipf, check_numbers, quote
from driver import Call, Record

KINDS = 40
POPULARITY = Zipf(KINDS, 1.5)
MEMBERS = 4

SCHEMA = """
CREATE TABLE pools (grp text, kind integer, taken integer NOT NULL, PRIMARY KEY (grp, kind));
CREATE TABLE boxes (port text, grp text, kind integer, number integer, customer bigint NOT NULL, PRIMARY KEY (port, grp, kind, number));

CREATE FUNCTION quote(g text, k integer) RETURNS integer AS $$
BEGIN
    RETURN (SELECT taken FROM pools WHERE grp = g AND kind = k);
END $$ LANGUAGE plpgsql;

CREATE FUNCTION book(here text, g text, k integer, who bigint) RETURNS integer AS $$
DECLARE
    n integer;
BEGIN
    UPDATE pools SET taken = taken + 1 WHERE grp = g AND kind = k RETURNING taken INTO n;
    INSERT INTO boxes VALUES (here, g, k, n, who);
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
        return [f"INSERT INTO pools SELECT '{group}', k, 0 FROM generate_series(0, {KINDS - 1}) AS k" for group in own]

    def draw(self, rng: random.Random, port: str) -> Call:
        group, kind = rng.choice(self.groups_of[port]), POPULARITY.draw(rng)
        if rng.random() < 0.5:
            return quote(rng, f"SELECT quote('{group}', {kind})")
        return Call("book", (group, kind), f"SELECT book('{port}', '{group}', {kind}, {rng.getrandbits(40)})")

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
