"""What the workloads share."""

import bisect
import itertools
import random
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from driver import LOST, UNFINISHED, Call, Record

Query = Callable[[str, str], list[tuple[Any, ...]]]  # (port, SQL) -> rows
IN_DOUBT = {"40003", UNFINISHED, LOST}
MIX = {"quote": 45, "book": 35, "cancel": 20}
CANCEL = """
CREATE FUNCTION cancel(here text, v integer) RETURNS integer AS $$
DECLARE
    n integer;
BEGIN
    UPDATE sales SET returned = returned + 1 WHERE port = here AND voyage = v RETURNING returned INTO n;
    RETURN n;
END $$ LANGUAGE plpgsql;
"""


class Zipf:
    """Draws numbers below `size`, the low ones most often."""

    def __init__(self, size: int, exponent: float) -> None:
        self.bounds = list(itertools.accumulate(n**-exponent for n in range(1, size + 1)))

    def draw(self, rng: random.Random) -> int:
        return bisect.bisect_left(self.bounds, rng.random() * self.bounds[-1])


def draw_kind(rng: random.Random) -> str:
    return rng.choices(list(MIX), list(MIX.values()))[0]


def quote(rng: random.Random, sql: str) -> Call:
    """Some quotes also ask how old their copies were."""
    return Call("age", None, f"{sql}; SHOW tidemark.lag_ms") if rng.random() < 0.1 else Call("quote", None, sql)


def returns(ports: list[str], query: Query) -> dict[tuple[str, int], int]:
    """How many cancellations each port has had for each voyage."""
    sql = "SELECT port, voyage, returned FROM sales WHERE port = '{}'"
    return {(port, voyage): count for it in ports for port, voyage, count in query(it, sql.format(it))}


def check_numbers(records: list[Record], kind: str, final: dict[Any, int]) -> Iterator[str]:
    """Each call of `kind` took the next number for its key, and `final` has the last that was given out.

    So the answers must be 1, 2, 3 and so on, with none twice and a gap only for a call whose outcome is unknown.
    """
    numbers: dict[Any, list[int]] = defaultdict(list)
    in_doubt: dict[Any, int] = defaultdict(int)
    for record in records:
        if record.kind == kind and record.error is None:
            numbers[record.key].append(record.answer)
        elif record.kind == kind and record.error in IN_DOUBT:
            in_doubt[record.key] += 1
    for key in numbers.keys() | final.keys():
        answers, last = numbers[key], final.get(key, 0)
        if len(set(answers)) < len(answers):
            yield f"two {kind} calls for {key} got the same number"
        if max(answers, default=0) > last or not 0 <= last - len(answers) <= in_doubt[key]:
            yield f"{key} is at {last}, after {len(answers)} {kind} calls were answered and {in_doubt[key]} in doubt"
