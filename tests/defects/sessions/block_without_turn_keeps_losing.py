#!/usr/bin/python3
"""P21: a prompt block that has DDL gets no turn, and so does not commit by its third try.

Correct: it commits by then, as one without DDL does.
"""

from _turns import hot_row
from defaults import verdict

WRITE = "UPDATE hot SET note = '' WHERE port = 'A'"

with hot_row() as tries:
    plain = [tries(WRITE) for _ in range(5)]
    with_ddl = [tries(WRITE, f"CREATE TABLE t{n} (port text PRIMARY KEY) WITH (tidemark.owner_column = port)") for n in range(5)]
verdict(max(with_ddl) > 3, f"the tries of blocks with DDL, up to 8: {with_ddl}; of others: {plain}")
