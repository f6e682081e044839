"""P129, P133, P135, P136, P138, P139, P143 to P145: one direct look at each."""
import glob, threading, time, urllib.request
from common import *
from ledger import fault, wait_for_voters

wrong, looks = [], []
def expect(promise, got, expected):
    looks.append(promise), wrong.extend([f"{promise}: {got!r}, not {expected!r}"] * (got != expected))
def one_node_each(name):
    return [connect_node(sites[name], node) for node in sites[name]["nodes"]]

TOML = '[sites]\nA = 3\nB = 3\n[links]\nA = { B = 30 }\n[copies.t]\nA = ["B"]\nB = ["A"]\n'
with cluster(TOML, "--memory", "128") as (folder, sites):
    a, other, _ = one_node_each("A")
    sql(a, "CREATE TABLE t (o text, k int, v int, PRIMARY KEY (o, k)); CREATE TABLE own (o text, k int, v int, PRIMARY KEY (o, k)); CREATE SEQUENCE s")
    expect("P145", "local" in str(sql(a, "EXPLAIN UPDATE own SET v = 1 WHERE o = 'A' AND k = 1")).lower(), True)

    sql(a, "BEGIN; SELECT setval('s', 1000); COMMIT")
    expect("P136", sql(other, "SELECT nextval('s')"), [(1001,)])

    sql(a, "SELECT pg_advisory_lock(1)"), sql(other, "SELECT pg_advisory_lock(2)")
    codes = []
    def wait_for(connection, key):
        codes.append(attempt(connection, f"SET statement_timeout = '20s'; SELECT pg_advisory_lock({key})")), sql(connection, "SELECT pg_advisory_unlock_all()")
    threads = [threading.Thread(target=wait_for, args=pair) for pair in ((a, 2), (other, 1))]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    expect("P138", [code for code in codes if isinstance(code, str)], ["40P01"])

    b = connect(sites["B"])
    sql(b, "INSERT INTO own SELECT 'B', g, g FROM generate_series(1, 100) g")
    fault(folder, "partition", "A", "B"), time.sleep(1)
    expect("P135", attempt(b, "CREATE TABLE IF NOT EXISTS own (o text PRIMARY KEY) WITH (tidemark.owner_column = o)"), -1)
    expect("P129", [attempt(connection, "ALTER TABLE own ADD never int") for connection in (a, b)], ["55T01"] * 2)
    expect("P129", attempt(b, "INSERT INTO own VALUES ('B', 101, 101)"), 1)
    fault(folder, "heal"), time.sleep(2)
    sql(a, "ALTER TABLE own ADD w int DEFAULT 7; CREATE INDEX ON own (o, v)")
    for connection in one_node_each("B"):
        expect("P133", sql(connection, "SET tidemark.max_lag = 0; SELECT * FROM own WHERE o = 'B' AND v = 101"), [("B", 101, 101, 7)])

    sql(b, "ALTER TABLE own ADD CONSTRAINT low CHECK (v < 50) NOT VALID")
    tidemark(folder, "backup", f"{folder}/../saved").check_returncode()
    with cluster(TOML.replace("= 3\n", "= 1\n"), "--memory", "128") as (target, restored):
        expect("P139", tidemark(target, "restore", f"{folder}/../saved").returncode, 0)
        there = connect(restored["B"])
        expect("P139", [attempt(there, "SELECT count(*) FROM own"), attempt(there, "INSERT INTO own VALUES ('B', 0, 99)")], [[(101,)], "23514"])

    first = sites["A"]["nodes"][0]
    fault(folder, "pause", "A-2,A-3"), time.sleep(3)
    expect("P143", urllib.request.urlopen(f"http://{first['admin']}/ready").status, 200)
    fault(folder, "resume", "A-2,A-3"), wait_for_voters(folder), time.sleep(3)
    expect("P144", bool(glob.glob(f"{sites['A']['nodes'][1]['data_dir']}/stalls/*-paused.csv")), True)
verdict(wrong, f"{len(looks)} looks; {wrong}")
