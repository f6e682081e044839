"""A request has sold the last seat at its owner. Its repeat finds none, and so writes another owner's rows: it takes effect twice.

Class: wrong
Cause: only a repeat that writes nothing asked the owners that it had read.
Right outcome: each repeat gets the first answer or a refusal, and has no effect.
"""

from _limits import becomes, patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = """
sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 10, C = 10 }, B = { C = 10 } }
copies.seats = { A = ["B", "C"], C = ["A", "B"] }
accepts_writes = { A = ["B", "C"], C = ["B"] }
"""
SCHEMA = """
CREATE TABLE seats (port text, k int, free int, PRIMARY KEY (port, k));
CREATE TABLE waits (port text, k int, PRIMARY KEY (port, k));
CREATE FUNCTION book(x int, other text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT free > 0 FROM seats WHERE port = 'A' AND k = x) THEN
        UPDATE seats SET free = free - 1 WHERE port = 'A' AND k = x;
        RETURN 'sold';
    END IF;
    INSERT INTO waits VALUES (other, x);
    RETURN 'waiting';
END $$;
INSERT INTO seats SELECT 'A', n, 1 FROM generate_series(0, 9) n"""
# Where the first attempt is sent, where the repeat is, and whose waiting list it uses.
CASES = ["BBB", "BBC", "BCC", "ABB"]


def shows(dsn: str, k: int, free: int) -> bool:
    return becomes(lambda: attempt(connect(dsn), f"SELECT free FROM seats WHERE port = 'A' AND k = {k}") == [(free,)], 30)


with cluster(CLUSTER) as (_, sites):
    sql(connect(sites["A"]), SCHEMA)
    seen = {}
    for k, (first, second, other) in enumerate(CASES):
        call = f"SELECT book({k}, '{other}'), tidemark.request_id('r{k}')"
        shows(sites[first], k, free=1) or not_staged("no copy")
        patiently(sites[first], call) == [("sold", f"r{k}")] or not_staged("the seat was not sold")
        shows(sites[second], k, free=0) or not_staged("the copy is behind")
        seen[first + second + other] = attempt(connect(sites[second]), call)
    waiting = [
        row for it in "BC" for row in patiently(sites[it], f"SET tidemark.max_lag = 0; SELECT * FROM waits WHERE port = '{it}'")
    ]
verdict(bool(waiting), f"the repeats get {seen}, and the waiting lists have {waiting}")
