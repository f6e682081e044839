"""A forwarded request takes effect twice after the loss of a port that had no standby, or whose standby was cut off.

Class: wrong
Promise: docs/forwarding.md: attempts that "are sent to the same port or its heir, whichever owners they choose" take effect "once".
Cause: only the port and its standby had the record of where an id was sent.
Right outcome: the repeat at the heir gets the first answer, also if the request had gone to one owner in vain and then to another.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import fault, patiently
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = """
sites = { A = 1, B = 1, C = 1, D = 1 }
links = { A = { B = 20, C = 20, D = 20 }, B = { C = 20, D = 20 }, C = { D = 20 } }
accepts_writes."*" = ["*"]
"""
# A timeout is no part of the request. Here it stands for whatever else may choose the owner.
SCHEMA = """
CREATE TABLE bookings (port text, k int, PRIMARY KEY (port, k));
CREATE FUNCTION book(x int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE chosen text := (ARRAY['A', 'B', 'C', 'D'])[substr(current_setting('lock_timeout'), 1, 1)::int];
BEGIN INSERT INTO bookings VALUES (chosen, x); RETURN chosen; END $$"""


def book(site, k, owner):
    sql(connection := connect(site), f"SET lock_timeout = '{'ABCD'.index(owner) + 1}1s'")
    answer = attempt(connection, f"SELECT book({k}), tidemark.request_id('r{k}')")
    return answer if isinstance(answer, str) else answer[0][0]


def repeats(has_standby):
    with cluster(TOML + 'standby.A = "C"\n' * has_standby, "--memory", "128") as (folder, sites):
        patiently(sites["A"], SCHEMA), patiently(sites["D"], "INSERT INTO bookings VALUES ('D', 2)")
        time.sleep(1)
        if has_standby:
            fault(folder, "partition", "C", "rest")
        first = [book(sites["A"], 1, "B"), book(sites["A"], 2, "D"), book(sites["A"], 2, "B")]
        first == ["B", "23505", "B"] or not_staged(f"the first attempts got {first}")
        time.sleep(3), fault(folder, "kill", "A"), fault(folder, "heal"), time.sleep(4)
        done = tidemark(folder, "retire", "A", "--heir", "C", "--lost", "--yes", "--accept", "--timeout", "40")
        done.returncode and not_staged(done.stderr[-300:])
        return [book(sites["C"], 1, "D"), book(sites["C"], 2, "C")]


seen = list(ThreadPoolExecutor().map(repeats, [False, True]))
verdict(seen != [["B", "B"]] * 2, f"with no standby, and with one that was cut off, the repeats got {seen}")
