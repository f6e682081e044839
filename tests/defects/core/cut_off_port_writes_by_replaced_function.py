"""A port that is cut off amid CREATE OR REPLACE FUNCTION commits writes with the old function, which began after that DDL was answered.

Class: promise
Promise: P77, "once it is acknowledged, every later write has it", whose exception for a WARNING "now covers only roles and privileges";
P26; and C198, such a site "refuses writes to the changed objects". The serial order holds, and the DDL's answer has a WARNING that names C.
Cause: `Spreading::poll` (crates/core/src/leader/commit/spreading.rs) answers a change of the schema as soon as a site is silent, and does not
wait for an assurance to end. That site's clock may still stand below its fence on the catalog, and `Currency::blocker` (currency.rs)
leaves reads of the catalog out. So it commits at an earlier position.
Right outcome: each write that begins after the answer stores the new fee, or is refused.
"""

import itertools
import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 100 }\nB = { C = 100 }
[copies.plans]\n"*" = ["*"]\n[copies.bookings]\n[settings]\norder = ["A", "B", "C"]\nlate_tables = ["bookings"]\n"""
FEE = "CREATE OR REPLACE FUNCTION fee() RETURNS integer LANGUAGE sql STABLE AS 'SELECT {}'"
ids, fees = itertools.count(1), itertools.count(1)


def uses_old_fee(cut_after):
    fee, cut = next(fees), threading.Timer(cut_after or 0, tidemark, [folder, "fault", "partition", "C", "rest"])
    if cut_after:
        cut.start()
    made = attempt(a, FEE.format(fee))
    booked = attempt(c, f"INSERT INTO bookings VALUES ('C', {next(ids)}, fee()) RETURNING fee")
    if cut_after:
        cut.join(), tidemark(folder, "fault", "heal"), time.sleep(2)
    return made == -1 and isinstance(booked, list) and booked != [(fee,)]


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, c = connect(sites["A"]), connect(sites["C"])
    sql(a, "CREATE TABLE bookings (port text, id int, fee int, PRIMARY KEY (port, id));" + FEE.format(0))
    time.sleep(2)
    if any([uses_old_fee(None) for _ in range(8)]):
        not_staged("the old fee was used with no cut")
    stale = [ms for ms in range(50, 125, 5) if uses_old_fee(ms / 1000)]
verdict(bool(stale), f"the replaced fee was stored with C cut off {stale} ms into the DDL; never with no cut")
