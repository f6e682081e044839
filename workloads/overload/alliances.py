"""Bookings at several ports really conflict: three ports sell each voyage, and each sale reads the exact counts of all three.

It also reads those of a connecting voyage. Cancellations write the same rows.
"""

import random
from collections import Counter
from collections.abc import Iterator

from common import CANCEL, Query, Zipf, check_numbers, draw_kind, quote, returns
from driver import Call, Record

VOYAGES = 2000
POPULARITY = Zipf(VOYAGES, 1.0)

SCHEMA = (
    """
CREATE TABLE sales (port text, voyage integer, sold integer NOT NULL, returned integer NOT NULL, PRIMARY KEY (port, voyage));
CREATE TABLE tickets (port text, voyage integer, number integer, aboard_onward bigint NOT NULL, PRIMARY KEY (port, voyage, number));

CREATE FUNCTION quote(v integer, allies text[]) RETURNS bigint AS $$
BEGIN
    RETURN (SELECT sum(sold - returned) FROM sales WHERE port = ANY (allies) AND voyage = v);
END $$ LANGUAGE plpgsql;

-- The ticket's number is the booking's place on the ship, over all the allies' sales.
CREATE FUNCTION book(here text, v integer, allies text[], onward integer, its_allies text[]) RETURNS integer AS $$
DECLARE
    n integer;
BEGIN
    SELECT sum(sold) + 1 INTO n FROM sales WHERE port = ANY (allies) AND voyage = v;
    UPDATE sales SET sold = sold + 1 WHERE port = here AND voyage = v;
    INSERT INTO tickets VALUES (here, v, n, quote(onward, its_allies));
    RETURN n;
END $$ LANGUAGE plpgsql;
"""
    + CANCEL
)


class Workload:
    def __init__(self, ports: list[str]) -> None:
        self.ports = ports
        self.groups: dict[str, list[str]] = {}
        self.copies = {"sales": {port: [other for other in ports if other != port] for port in ports}}
        self.allies = [random.Random(voyage).sample(ports, 3) for voyage in range(VOYAGES)]

    def load(self, port: str) -> list[str]:
        return [f"INSERT INTO sales SELECT '{port}', v, 0, 0 FROM generate_series(0, {VOYAGES - 1}) AS v"]

    def draw(self, rng: random.Random, port: str) -> Call:
        while port not in self.allies[voyage := POPULARITY.draw(rng)]:
            pass
        kind, onward = draw_kind(rng), POPULARITY.draw(rng)
        if kind == "quote":
            return quote(rng, f"SELECT quote({self.with_allies(voyage)})")
        if kind == "cancel":
            return Call(kind, (port, voyage), f"SELECT cancel('{port}', {voyage})")
        return Call(kind, voyage, f"SELECT book('{port}', {self.with_allies(voyage)}, {self.with_allies(onward)})")

    def with_allies(self, voyage: int) -> str:
        return f"{voyage}, '{{{','.join(self.allies[voyage])}}}'"

    def check(self, records: list[Record], query: Query) -> Iterator[str]:
        sold: Counter[int] = Counter()
        for port in self.ports:
            own: dict[int, int] = dict(query(port, f"SELECT voyage, sold FROM sales WHERE port = '{port}' AND sold > 0"))
            if own != dict(query(port, f"SELECT voyage, count(*) FROM tickets WHERE port = '{port}' GROUP BY voyage")):
                yield f"the tickets of {port} do not match its sales"
            sold.update(own)
        yield from check_numbers(records, "book", sold)
        yield from check_numbers(records, "cancel", returns(self.ports, query))
