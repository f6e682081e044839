"""`pg_dump` still sets a sequence below ids in the same dump, if the column is char(n), or its default draws through a function.

Class: wrong
Promise: docs/moving.md: "a sequence is dumped past the furthest value in the columns that own it or have it in their default". P89.
Cause: `id_as_number` (crates/sql/src/ddl/ownership.rs:261) does not match a padded char(n). `sequences_in_default` (run/dumped_counter.rs:22) does not
seem to look into functions, and the keys are not searched once any other column uses the sequence.
Right outcome: setval is at or past B's id. The control is a text column.
"""

import re
import subprocess

from _limits import patiently
from defaults import cluster, connect, not_staged, sql, verdict

SHARED = """CREATE SEQUENCE s; CREATE TABLE other (id bigint PRIMARY KEY DEFAULT nextval('s'));
CREATE FUNCTION next_id() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('public.s')$$"""


def is_behind(column):
    with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[report_copies.t]\nB = ["A"]\n') as (_, sites):
        sql(connect(sites["A"]), f"{SHARED}; CREATE TABLE t (port text, id {column}, PRIMARY KEY (port, id))")
        [(drawn,)] = patiently(sites["B"], "INSERT INTO t VALUES ('B') RETURNING id")
        text = subprocess.run(["pg_dump", sites["A"]["dsn"]], capture_output=True, text=True, check=True).stdout
        return int(re.search(r"setval\('public.s', (\d+)", text)[1]) < int(drawn)


if is_behind("text DEFAULT nextval('s')"):
    not_staged("the control is behind")
behind = list(filter(is_behind, ["char(20) DEFAULT nextval('s')", "bigint DEFAULT next_id()"]))
verdict(bool(behind), f"the sequence is dumped behind the ids of: {behind}")
