"""Wide writes flow through interior ports: three ports revise whole sheets of tariffs, which all others copy and book by."""

import random
from collections import Counter
from collections.abc import Iterator

from common import CANCEL, Query, Zipf, check_numbers, draw_kind, quote, returns
from driver import Call, Record

SHEETS, LINES = 200, 200
VOYAGES = 2000
POPULARITY = Zipf(VOYAGES, 1.0)
REVISING = 0.01  # Of the traffic at the issuers.

SCHEMA = f"""
CREATE TABLE tariffs (port text, sheet integer, line integer, revision integer NOT NULL, terms text NOT NULL, PRIMARY KEY (port, sheet, line));
CREATE TABLE sales (port text, voyage integer, sold integer NOT NULL, returned integer NOT NULL, PRIMARY KEY (port, voyage));
CREATE TABLE tickets (port text, voyage integer, number integer, is_torn boolean NOT NULL, PRIMARY KEY (port, voyage, number));

CREATE FUNCTION quote(issuer text, s integer, l integer) RETURNS text AS $$
BEGIN
    RETURN (SELECT terms FROM tariffs WHERE port = issuer AND sheet = s AND line = l);
END $$ LANGUAGE plpgsql;

CREATE FUNCTION revise(here text, s integer, new_terms text) RETURNS integer AS $$
BEGIN
    UPDATE tariffs SET revision = revision + 1, terms = new_terms || line WHERE port = here AND sheet = s;
    RETURN (SELECT revision FROM tariffs WHERE port = here AND sheet = s AND line = 0);
END $$ LANGUAGE plpgsql;

-- The ticket records whether the first and last lines of its sheet were of different revisions.
CREATE FUNCTION book(here text, v integer, issuer text, s integer) RETURNS integer AS $$
DECLARE
    torn boolean;
    n integer;
BEGIN
    SELECT min(revision) <> max(revision) INTO torn FROM tariffs WHERE port = issuer AND sheet = s AND line IN (0, {LINES - 1});
    UPDATE sales SET sold = sold + 1 WHERE port = here AND voyage = v RETURNING sold INTO n;
    INSERT INTO tickets VALUES (here, v, n, torn);
    RETURN n;
END $$ LANGUAGE plpgsql;
{CANCEL}"""


class Workload:
    def __init__(self, ports: list[str]) -> None:
        self.ports, self.issuers = ports, [ports[0], ports[1], ports[len(ports) // 2 + 1]]
        self.groups: dict[str, list[str]] = {}
        self.copies = {"tariffs": {issuer: [port for port in ports if port != issuer] for issuer in self.issuers}}

    def load(self, port: str) -> list[str]:
        sales = f"INSERT INTO sales SELECT '{port}', v, 0, 0 FROM generate_series(0, {VOYAGES - 1}) AS v"
        tariffs = f"INSERT INTO tariffs SELECT '{port}', n / {LINES}, n % {LINES}, 0, '' FROM generate_series(0, {SHEETS * LINES - 1}) AS n"
        return [sales, tariffs] if port in self.issuers else [sales]

    def draw(self, rng: random.Random, port: str) -> Call:
        sheet, issuer = rng.randrange(SHEETS), rng.choice(self.issuers)
        if port in self.issuers and rng.random() < REVISING:
            return Call("revise", (port, sheet), f"SELECT revise('{port}', {sheet}, '{rng.getrandbits(320):x}')")
        kind, voyage = draw_kind(rng), POPULARITY.draw(rng)
        if kind == "quote":
            return quote(rng, f"SELECT quote('{issuer}', {sheet}, {rng.randrange(LINES)})")
        if kind == "cancel":
            return Call(kind, (port, voyage), f"SELECT cancel('{port}', {voyage})")
        return Call("book", (port, voyage), f"SELECT book('{port}', {voyage}, '{issuer}', {sheet})")

    def check(self, records: list[Record], query: Query) -> Iterator[str]:
        sold: Counter[tuple[str, int]] = Counter()
        for port in self.ports:
            rows = query(port, f"SELECT voyage, count(*) FROM tickets WHERE port = '{port}' GROUP BY voyage")
            sold.update({(port, voyage): count for voyage, count in rows})
            if query(port, f"SELECT number FROM tickets WHERE port = '{port}' AND is_torn LIMIT 1"):
                yield f"a booking at {port} saw half of a revision"
        yield from check_numbers(records, "book", sold)
        yield from check_numbers(records, "cancel", returns(self.ports, query))
        revisions = {}
        for issuer, holders in self.copies["tariffs"].items():
            sheets = f"SELECT sheet, min(revision), max(revision), max(terms) FROM tariffs WHERE port = '{issuer}' GROUP BY sheet ORDER BY sheet"
            original = query(issuer, sheets)
            yield from (f"{it}'s copy of {issuer}'s tariffs differs" for it in holders if query(it, sheets) != original)
            revisions.update({(issuer, sheet): least for sheet, least, _, _ in original})
        yield from check_numbers(records, "revise", revisions)
