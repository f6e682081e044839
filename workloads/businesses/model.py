"""What a business, the driver and the checks have in common."""

import bisect
import csv
import io
import itertools
from dataclasses import dataclass
from typing import Any, Callable

ANSWERED = "answered"
REFUSED = "refused"  # Certainly had no effect.
IN_DOUBT = "in doubt"  # May or may not have taken effect.


@dataclass(frozen=True)
class Kind:
    """One transaction of a business's mix."""

    name: str
    weight: float
    choose: Callable  # (random generator, site) -> arguments
    run: Callable  # (cursor, request) -> answer
    only_at: str | None = None  # By default every site runs it.


@dataclass
class Request:
    """One scheduled transaction, and what became of it."""

    id: int
    kind: str
    site: str
    due: float  # Seconds from the start of the run.
    args: dict
    outcome: str = REFUSED
    answer: Any = None
    wait: float = float("inf")
    retries: int = 0
    error: str | None = "unfinished"
    unexpected: str | None = None  # An error that load or faults cannot explain.

    @property
    def params(self):
        return {"id": self.id, "site": self.site, **self.args}


class Zipf:
    """Draws numbers from 1 to size, the low ones most often."""

    def __init__(self, size, exponent):
        self.bounds = list(itertools.accumulate(n**-exponent for n in range(1, size + 1)))

    def draw(self, rng):
        return bisect.bisect_left(self.bounds, rng.random() * self.bounds[-1]) + 1


def copy_rows(cursor, table, rows):
    data = io.StringIO()
    csv.writer(data, lineterminator="\n").writerows(rows)
    data.seek(0)
    cursor.copy_expert(f"COPY {table} FROM STDIN WITH (FORMAT csv)", data)


class Audit:
    """The requests of a run, the owners' final rows, and the invariants found broken."""

    def __init__(self, requests, tables):
        self.requests = requests
        self.tables = tables
        self.broken = {}  # Invariant -> the cases that break it.

    def require(self, holds, invariant, case):
        if not holds:
            self.broken.setdefault(invariant, []).append(case)

    def answered(self, kind):
        return [r for r in self.requests if r.kind == kind and r.outcome == ANSWERED]

    def match(self, kind, table, agrees):
        """Requires one row for each accepted request, and none for a declined or refused one.

        The table's `id` is the request's. An answer of None means declined.
        `agrees(request, row)` says whether a row is what was asked for and answered.
        """
        rows = {row.id: row for row in self.tables[table]}
        self.require(len(rows) == len(self.tables[table]), f"no {kind} is saved twice", table)
        for request in self.requests:
            if request.kind != kind:
                continue
            row = rows.pop(request.id, None)
            if request.outcome == ANSWERED and request.answer is not None:
                saved = row is not None and agrees(request, row)
                self.require(saved, f"an accepted {kind} is saved as answered", (request, row))
            elif request.outcome != IN_DOUBT:
                self.require(row is None, f"a declined or refused {kind} leaves nothing", row)
        for row in rows.values():
            self.require(False, f"every row of {table} was asked for", row)
