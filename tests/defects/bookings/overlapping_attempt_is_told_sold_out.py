"""With no fault and no DDL, an attempt under a request id is told "sold out" although another attempt at the same port has booked
it.

Three attempts call one function under one id at port A. The function stands for one that chooses its owner by what it finds;
here `lock_timeout`, which may differ between attempts, steers it. A block finds B sold out and stays open. A slow attempt
books at B. A quick one books at C, and commits. The block's COMMIT rightly gets `55T05`, but leaves its "sold out" on record
at B, where the slow attempt finds it.

Class: wrong
Promise: docs/request-ids.md: a repeat "gets the first answer and position". docs/forwarding.md: attempts that "Are sent to the
same port or its heir, whichever owners they choose" take effect "Once". The README admits this only "beside DDL".
Cause: crates/executor/src/executor.rs, `run_once`, looks the id up before `referral::take_step` asks whether the referral was
withdrawn. And crates/session/src/transaction/states/referring.rs, `conclude_from`, believes an owner's `Repeat` whenever this
attempt had a referral to it.
Right outcome: every attempt that is answered has the answer of the one that took effect. An error such as `40003` is right
too. The control has no block.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 20, C = 20 }, B = { C = 20 } }
copies.seats = { B = ["A"] }
accepts_writes."*" = ["*"]
"""
SCHEMA = """
CREATE TABLE bookings (port text, k int, PRIMARY KEY (port, k));
CREATE TABLE seats (port text, k int, free int, PRIMARY KEY (port, k));
CREATE FUNCTION book(x int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE way int := substr(current_setting('lock_timeout'), 1, 1)::int; n bigint := 0;
BEGIN
    IF way = 4 THEN
        UPDATE seats SET free = free - 1 WHERE port = 'B' AND free > 0;
        RETURN 'sold out';
    ELSIF way = 1 THEN
        INSERT INTO bookings VALUES ('B', x);
        FOR i IN 1..15000000 LOOP n := n + 1; END LOOP;
        RETURN 'B';
    END IF;
    INSERT INTO bookings VALUES ('C', x);
    RETURN 'C';
END $$"""


def overlap(k, has_block):
    """Returns the slow attempt's answer, and the ports that have the booking."""
    call = f"SELECT book({k}), tidemark.request_id('r{k}')"
    block, slow, quick = (connect(sites["A"]) for _ in range(3))
    for connection, way in (block, 4), (slow, 1), (quick, 2):
        sql(connection, f"SET lock_timeout = '{way}1s'")
    if has_block:
        sql(block, "BEGIN")
        attempt(block, call)
    answer = pool.submit(attempt, slow, call)
    time.sleep(0.2)
    attempt(quick, call)
    if has_block:
        attempt(block, "COMMIT")
    answer = answer.result()
    ports = [
        it
        for it in "BC"
        if sql(connect(sites[it]), f"SET tidemark.max_lag = 0; SELECT FROM bookings WHERE port = '{it}' AND k = {k}")
    ]
    return answer if isinstance(answer, str) else answer[0][0], ports


def is_wrong(answer, ports):
    return len(ports) > 1 or answer in ("sold out", "B", "C") and ports != [answer] * (answer != "sold out")


with cluster(TOML, "--memory", "128") as (folder, sites), ThreadPoolExecutor(1) as pool:
    sql(connect(sites["A"]), SCHEMA)
    sql(connect(sites["B"]), "INSERT INTO seats VALUES ('B', 1, 0)")
    time.sleep(1)
    control, seen = overlap(0, False), [overlap(k, True) for k in (1, 2, 3)]
if is_wrong(*control) or not any(ports for _, ports in seen):
    not_staged(f"the control has {control}, and the others {seen}")
verdict(
    any(is_wrong(*it) for it in seen),
    f"the slow attempt's answer, and the ports that have its booking: {seen}; with no block {control}",
)
