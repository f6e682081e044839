"""A row changes its id after ADD PRIMARY KEY has been validated, and before that commits. A reader from 0 ends with both rows.

Class: wrong
Promise: P30, "never a silent gap".
Cause: the feed refused an update only if it was older than the key's index, which the validation builds before the key commits.
Right outcome: 55T04. An update from after the key is shown, also once the table has been changed again.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import patiently
from common import place
from defaults import attempt, cluster, connect, not_staged, verdict

NEXT = "SELECT op, key->>'id', new_row->>'name' FROM tidemark.changes('{}', 'A', {}, 1)"


def updates(table):
    """Those that are shown after some `seq`."""
    shown = [attempt(session, NEXT.format(table, place(table, "A", seq))) for seq in range(count)]
    return [it[0][1:] for it in shown if isinstance(it, list) and it and it[0][0] == "update"]


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA.B = 20\n") as (_, sites), ThreadPoolExecutor() as pool:
    a, b, session = sites["A"], sites["B"], connect(sites["A"])
    patiently(a, "CREATE TABLE moved (id int NOT NULL, name text); INSERT INTO moved VALUES (1, 'before')", 90)
    patiently(b, "SET tidemark.max_lag = 0; TABLE moved", 90)
    adding = pool.submit(patiently, b, "ALTER TABLE moved ADD PRIMARY KEY (id)", 90)
    while not adding.done():
        attempt(session, "UPDATE moved SET id = id + 1")
        time.sleep(0.005)
    if adding.result() != -1:
        not_staged(f"the key was not added: {adding.result()}")
    patiently(a, "UPDATE moved SET name = 'after'", 90)
    count = int(patiently(a, "SELECT tidemark.feed_cursor('moved', 'A')", 90)[0][0].split(":")[1], 16)
    first = updates("moved")
    patiently(a, "CREATE ROLE clerk; GRANT SELECT ON ALL TABLES IN SCHEMA public TO clerk", 90)
    patiently(a, "ALTER TABLE moved RENAME TO renamed", 90)
    later = updates("renamed")
verdict([name for _, name in first] != ["after"] or later != first, f"shown as updates: {first[-4:]}, and then {later[-4:]}")
