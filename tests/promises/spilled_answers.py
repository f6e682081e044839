"""P156: sorts, groups, windows and answers that pass through files must be PostgreSQL's, while rows change under an open cursor, and must leave no file."""

import hashlib
import os
import time
from glob import glob

from common import cluster, not_staged, verdict
from pq import Connection, Error, postgres

FILL = """INSERT INTO big SELECT 'A', i, nullif((i * 7919) % 90001, 5), (i % 1000) * CASE WHEN i % 2 = 0 THEN 1.0 ELSE 1.00 END, CASE i % 5000 WHEN 0 THEN 'NaN' WHEN 1 THEN '-0' ELSE (i % 777)::float8 END,
    CASE WHEN i % 97 > 0 THEN repeat(md5((i % 70001)::text), 9) END, make_interval(days => i % 3, hours => 24 * (i % 2)), jsonb_build_object('k', i % 11), ARRAY[i % 3, NULL] FROM generate_series({}, {}) i"""
QUERIES = [
    "SELECT * FROM big ORDER BY s DESC, id",
    "SELECT id, s FROM big ORDER BY x DESC, a NULLS FIRST, id OFFSET 150000",
    "SELECT id, s FROM big ORDER BY span, n, id DESC LIMIT 140000",
    "SELECT s, count(*), sum(a), max(id), string_agg(id::text, ',' ORDER BY id), count(DISTINCT a) FROM big GROUP BY s ORDER BY 1",
    "SELECT DISTINCT s, a FROM big ORDER BY 2, 1",
    "SELECT count(*), sum(c), max(c) FROM (SELECT count(*) c FROM big GROUP BY s, n, span) g",
    "SELECT DISTINCT ON (s) s, id FROM big ORDER BY s, a DESC, id",
    "SELECT id, s, rank() OVER (PARTITION BY n ORDER BY a), lag(s) OVER (ORDER BY id) IS NULL, sum(a) OVER (PARTITION BY s ORDER BY id) FROM big WHERE id < 120000 ORDER BY id",
    "SELECT id, s, sum(a) OVER (PARTITION BY list ORDER BY s) FROM big ORDER BY id",
    "SELECT s, doc, array_agg(id ORDER BY id DESC) FILTER (WHERE a > 9) FROM big GROUP BY s, doc HAVING count(*) > 0 ORDER BY s, min(id)",
    "BEGIN; UPDATE big SET a = -1 WHERE id < 50; DECLARE c CURSOR FOR SELECT id, a, s FROM big ORDER BY s, id; DELETE FROM big WHERE id < 90; FETCH 7 c; MOVE 100000 c; FETCH ALL c; ROLLBACK",
    "INSERT INTO sums SELECT 'A', min(id), count(*) FROM big GROUP BY s, a HAVING min(id) % 9 = 0; SELECT * FROM sums ORDER BY id",
]


def digest(connection, text):
    try:
        return [(tag, hashlib.md5(repr(rows).encode()).hexdigest()) for tag, _, rows in connection.run(text)]
    except Error as error:
        connection.run("ROLLBACK")
        return str(error)


def unnamed_files():
    return [name for link in glob(f"/proc/{sites['A']['nodes'][0]['pid']}/fd/*") if "/#" in (name := os.path.realpath(link))]


with cluster("[sites]\nA = 1\n", "--memory", "1024") as (_, sites), postgres() as judge:
    for connection in judge, (store := Connection(sites["A"]["dsn"])):
        connection.run("""CREATE TABLE big (o text, id int, a bigint, n numeric, x float8, s text, span interval, doc jsonb, list int[], PRIMARY KEY (o, id));
            CREATE TABLE sums (o text, id int, n bigint, PRIMARY KEY (o, id))""")
        [connection.run(FILL.format(first, first + 19999)) for first in range(0, 160000, 20000)]
    wrong = [f"{text} gives {got}, not {due}" for text in QUERIES if (got := digest(store, text)) != (due := digest(judge, text))]
    store.run("BEGIN; DECLARE c CURSOR FOR SELECT * FROM big ORDER BY s; FETCH 1 c")
    if not unnamed_files():
        not_staged("an open cursor has no file")
    store.close(), time.sleep(2)
    wrong += [f"a file is left: {name}" for name in unnamed_files()]
verdict(wrong, f"{len(QUERIES)} queries; {wrong}")
