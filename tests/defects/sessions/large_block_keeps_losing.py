"""P21: a prompt block that is over 16 KiB, or computes for more than a few milliseconds, got no turn, and lost its row for ever.

Correct: it commits by its third try.
"""

from _turns import hot_row
from defaults import verdict

LARGE = f"UPDATE hot SET note = '{'x' * 20000}' WHERE port = 'A'"
SMALL = "UPDATE hot SET note = '' WHERE port = 'A'"
BLOCKS = {
    "large": [LARGE],
    "partly undone": [SMALL, "SAVEPOINT s", LARGE, SMALL, "ROLLBACK TO s"],
    "computing": ["SELECT sum(i) FROM generate_series(1, 40000) i", SMALL],
}

with hot_row() as tries:
    seen = {name: [tries(*block) for _ in range(5)] for name, block in BLOCKS.items()}
verdict(any(max(it) > 3 for it in seen.values()), f"the tries, up to 8: {seen}")
