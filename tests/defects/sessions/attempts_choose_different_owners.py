"""Two attempts that one port gets under one request id choose different owners, and each takes effect.

Class: wrong
Cause: the id was known only at the owner, so the port did not know that it had sent an attempt elsewhere.
Right outcome: one of them takes effect, and the other gets its answer or a refusal.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = """
sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 300, C = 150 }, B = { C = 200 } }
accepts_writes = { A = ["B"], C = ["B"] }
"""
# A timeout is no part of the request. Here it stands for whatever else may choose the owner: a row, the time, or chance.
SCHEMA = """
CREATE TABLE jobs (port text, k int, PRIMARY KEY (port, k));
CREATE FUNCTION place(x int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE chosen text := (ARRAY['A', 'B', 'C'])[substr(current_setting('lock_timeout'), 1, 1)::int];
BEGIN
    INSERT INTO jobs VALUES (chosen, x);
    RETURN chosen;
END $$"""
# The two owners, how long after the first attempt the second is sent, and whether each is a block.
CASES = list(itertools.product(itertools.permutations("ABC", 2), [0, 0.05, 2], [False, True]))


def send(dsn: str, k: int, owner: str, delay: float, is_block: bool) -> object:
    connection = connect(dsn)
    sql(connection, f"SET lock_timeout = '{'ABC'.index(owner) + 1}0s'")
    time.sleep(delay)
    call = f"SELECT place({k}), tidemark.request_id('r{k}')"
    if not is_block:
        return attempt(connection, call)
    shown = attempt(connection, f"BEGIN; {call}")
    ended = attempt(connection, "COMMIT")
    return ended if isinstance(ended, str) else shown


with cluster(CLUSTER) as (_, sites), ThreadPoolExecutor(2 * len(CASES)) as pool:
    sql(connect(sites["B"]), SCHEMA)
    sent = [
        [pool.submit(send, sites["B"], k, owner, wait, is_block) for owner, wait in zip(owners, [0, delay], strict=True)]
        for k, (owners, delay, is_block) in enumerate(CASES)
    ]
    told = [[it.result() for it in pair] for pair in sent]
    rows = [
        row for it in "ABC" for row in patiently(sites[it], f"SET tidemark.max_lag = 0; SELECT * FROM jobs WHERE port = '{it}'")
    ]
wrong = {}
for k, answers in enumerate(told):
    owners, said = {port for port, key in rows if key == k}, {it[0][0] for it in answers if isinstance(it, list)}
    if len(owners) > 1 or said - owners:
        wrong[CASES[k]] = (owners, answers)
wrong or 2 * len(rows) > len(CASES) or not_staged(f"few took effect: {told}")
verdict(bool(wrong), f"{len(rows)} rows for {len(CASES)} requests; {len(wrong)} are wrong: {wrong or told}")
