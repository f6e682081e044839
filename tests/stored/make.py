#!/usr/bin/python3
"""Has a release store data, and records what it answers about them. See README.md.

usage: tests/stored/make.py PROGRAM ARCHIVE.tar.xz
"""

import contextlib
import io
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from psycopg import pq

HERE = Path(__file__).resolve().parent
PROGRAM, OUT = (Path(word).resolve() for word in sys.argv[1:])
SURVIVORS = ["A", "B", "C"]
WRITERS = {"A": "A", "B": "B", "C": "C", "D": "A", "E": "B", "LANE": "A"}
OWNED_TABLES = ["berth_plans", "sailings", "bookings", "boxes", "cargo", "kinds", "orders"]
HOME_TABLES = {"customers": "A", "keyless": "A", "rewritten": "A", "office.rates": "A", "tariffs": "D"}
REFUSALS = {"!55T01", "!55T02", "!53T01", "!57014"}
KEPT = []
PATIENTLY = "SET statement_timeout = '60s'"
ESCAPES = {byte: f"\\x{byte:02x}" for byte in [*range(32), *range(127, 256)]}
ESCAPES |= {ord(plain): "\\" + letter for plain, letter in zip("\t\r\n\\'\"", "trn\\'\"", strict=True)}


def main():
    with running(HERE / "cluster.toml", "--schema", HERE / "schema.sql") as cluster:
        fill(cluster)
        retire_two_ports(cluster)
        send_requests(cluster)
        open_both_lanes(cluster)
        record_everything(cluster)
        cluster.run("backup", "backup")
        # The cluster to restore into: the same file, without addresses or ids.
        rest = re.sub(r"(?ms)^\[(sites|ids)\].*?\n\n", "", (cluster.folder / "data/resolved-cluster.toml").read_text())
        (cluster.folder / "target.toml").write_text("sites = { A = 3, B = 1, C = 1 }\n" + rest)
        cluster.archive("backup", "backup", "target.toml")
        cluster.run("down")
        cluster.archive("stopped", "data")
        cluster.up()
        kill_in_flight(cluster)
        cluster.archive("killed", "data")
    with running(HERE / "cluster.toml", "--schema", HERE / "schema.sql", "--tls") as cluster:
        cluster.do("A", "INSERT INTO cargo VALUES ('A', 1, 1, 'sealed')")
        cluster.run("down")
        cluster.archive("tls", "data")
    with tempfile.TemporaryDirectory() as store:
        save_continuously(Path(store))
    with tarfile.open(OUT, "w:xz", preset=9) as archive:
        # A file is next to its earlier self, so that what they share is stored once.
        for entry, contents in sorted(KEPT, key=lambda kept: kept[0].name.split("/")[1:]):
            archive.addfile(entry, io.BytesIO(contents))


def save_continuously(store):
    (store / "backup.key").write_text(os.urandom(32).hex())
    (store / "saved").mkdir()
    section = f'[backup]\nto = "file://{store}/saved"\nkey_file = "{store}/backup.key"\n'
    (store / "cluster.toml").write_text((HERE / "cluster.toml").read_text() + section)
    with running(store / "cluster.toml", "--schema", HERE / "schema.sql") as cluster:
        fill(cluster)
        retire_two_ports(cluster)
        send_requests(cluster)
        open_both_lanes(cluster)
        record_everything(cluster)
        position = cluster.do("A", "SELECT count(*) FROM keyless; SHOW tidemark.position")[-1][1:-1]
        check = [PROGRAM, "restore", f"file://{store}/saved", "--key-file", store / "backup.key", "--check", "--until", position]
        wait_until(lambda: subprocess.run(check, check=False).returncode == 0, pause=1)
        cluster.run("down")
        for part in "saved", "backup.key":
            (store / part).rename(cluster.folder / part)
        cluster.archive("continuous", "saved", "backup.key")


def fill(cluster):
    for owner in WRITERS:
        site, mine = "A" if owner == "LANE" else owner, f"port = '{owner}'"
        cluster.do(
            site,
            f"INSERT INTO bookings SELECT '{owner}', i, 'r' || i, i % 7, 'x' FROM generate_series(1, 60) i",
            f"INSERT INTO boxes SELECT '{owner}', i, 1 FROM generate_series(1, 20) i",
            f"UPDATE bookings SET customer = customer + 10 WHERE {mine} AND id % 3 = 0",
            f"DELETE FROM bookings WHERE {mine} AND id % 10 = 0",
            rf"""INSERT INTO kinds VALUES ('{owner}', true, -1, 2, 9007199254740993, 1.5, 0.25, 'NaN', E'å\tb\\N',
                gen_random_uuid(), '2027-01-04', '2027-01-04 10:00', now(), '1 mon -2 days', '\x005c', '{{"b": 1}}',
                '{{"a":[1,null]}}', '{{x,NULL}}', '{{1,2}}')""",
        )
    cluster.do("B", "UPDATE bookings SET customer = 99 WHERE port = 'LANE' AND id < 5")
    for site in "ABCDE":
        cluster.do(site, "INSERT INTO orders (item) SELECT 'item ' || i FROM generate_series(1, 3) i")
        cluster.facts["tickets"][site] = [int(cluster.do(site, "SELECT nextval('tickets')")[0][1:-1]) for _ in range(3)]
    for port in "AB":
        cluster.do(
            port,
            f"INSERT INTO berth_plans SELECT '{port}', i, true, 0 FROM generate_series(0, 7) i",
            f"INSERT INTO sailings SELECT '{port}', i, 1000000 FROM generate_series(0, 7) i",
            cargo(port, 1, 200),
        )
    cluster.do("D", "CREATE TABLE tariffs (id serial PRIMARY KEY, fee int)", "INSERT INTO tariffs (fee) VALUES (5), (6)")
    cluster.do(
        "A",
        "INSERT INTO customers (name) VALUES ('Acme'), ('Borealis')",
        "INSERT INTO keyless VALUES ('twice'), ('twice')",
        "SELECT setval('office.rates_id_seq', 500)",
        "INSERT INTO office.rates DEFAULT VALUES",
        "INSERT INTO rewritten VALUES (1, 10), (2, 20)",
        "ALTER TABLE rewritten ALTER amount TYPE text",
        "CREATE TABLE dropped (id int PRIMARY KEY); INSERT INTO dropped VALUES (1)",
        "DROP TABLE dropped",
        "ALTER TABLE bookings DROP spare, ADD paid boolean NOT NULL DEFAULT true",
        "CREATE INDEX bookings_by_customer ON bookings (customer)",
    )
    cluster.do("A", *(HERE / "objects.sql").read_text().split("\n\n"))
    unready = "SET tidemark.max_lag = 0; SELECT count(*) FROM tidemark.indexes WHERE state <> 'ready'"
    wait_until(lambda: all(cluster.do(site, unready) == ["[0]"] for site in "ABCDE"))


def cargo(port, first, count):
    """A hundred of these rows are a large update."""
    return f"""INSERT INTO cargo SELECT '{port}', i, i % 100, repeat('paper ', 500) || i
               FROM generate_series({first}, {first + count - 1}) i"""


def retire_two_ports(cluster):
    handed_over = ["SET tidemark.request_id = 'handed over'; SELECT book('D', 100)"]
    first = cluster.do("D", *handed_over, user="desk")
    cluster.run("retire", "D", "--heir", "A", "--yes")
    assert cluster.record("request", ["A"], handed_over, "desk") == first
    cluster.run("fault", "kill", "E")
    wait_until(lambda: all("E" not in cluster.leader(site)["placement"]["sites_heard"] for site in SURVIVORS))
    cluster.run("retire", "E", "--heir", "B", "--lost", "--yes", check=False)
    cluster.run("retire", "E", "--heir", "B", "--lost", "--yes", "--accept")
    cluster.do("A", "SELECT book('D', 101)")
    cluster.do("B", "SELECT book('E', 101)")


def send_requests(cluster):
    """Each form in which an id is stored: with a query string, a pipeline, a block, a read and a long answer."""
    for site, user, steps in [
        ("A", "till", ["SET tidemark.request_id = 'one'; SELECT book('A', 100)"]),
        ("A", "desk", ["SET tidemark.request_id = 'one'; SELECT book('A', 101)"]),
        ("B", "desk", ["SET tidemark.request_id = 'group'; SELECT book('LANE', 100)"]),
        ("C", None, ["SET tidemark.request_id = 'first user'; SELECT book('C', 100)"]),
        ("B", "desk", [[["SET tidemark.request_id = 'pipeline'"], ["SELECT book($1, $2)", "B", "100"]]]),
        ("A", "desk", ["SET tidemark.request_id = 'read'; SELECT gen_random_uuid() FROM kinds WHERE port = 'A'"]),
        ("A", "desk", [f"SET tidemark.request_id = 'long'; {cargo('A', 201, 200)} RETURNING id, papers"]),
    ]:
        first = cluster.do(site, *steps, user=user)
        assert cluster.record("request", [site], steps, user) == first
    block = ["BEGIN", "SET LOCAL tidemark.request_id = 'block'", "SELECT book('A', 102)", "COMMIT"]
    cluster.do("A", *block, user="desk")
    assert cluster.record("request", ["A"], block, "desk") == ["!55T05"]
    other = ["SET tidemark.request_id = 'one'; SELECT book('A', 103)"]
    assert cluster.record("request", ["A"], other, "desk") == ["!55T06"]


def open_both_lanes(cluster):
    """Books until both ports write `sailings` in the late lane, with a summary."""

    def book(port, partner, number):
        here, there = (f"port = '{name}' AND voyage = {number % 8}" for name in (port, partner))
        replan = f"UPDATE berth_plans SET revision = revision + 1 WHERE {here}"
        booking = f"""UPDATE sailings SET free = free - 1 WHERE {here} AND (SELECT open FROM berth_plans WHERE {there})
                      AND EXISTS (SELECT 1 FROM sailings WHERE {there} AND free > 0)"""
        cluster.ask(port, [booking] * 15 + [replan])

    def has_summary(port):
        return {"name": "sailings", "has_summary": True} in cluster.leader(port)["lanes"]["late_tables"]

    with repeating([lambda number: book("A", "B", number), lambda number: book("B", "A", number)] * 8):
        wait_until(lambda: has_summary("A") and has_summary("B"))


def record_everything(cluster):
    for table, owner in itertools.product(OWNED_TABLES, WRITERS):
        sites = [site for site in SURVIVORS if cluster.ask(site, [rows_of(table, owner)]) != ["!55T03"]]
        record_fragment(cluster, table, owner, sites)
    for table, home in HOME_TABLES.items():
        assert cluster.record("row", SURVIVORS, [f"SELECT * FROM {table} ORDER BY 1"])
        cluster.record("version", SURVIVORS, [f"SELECT *, _version FROM {table} ORDER BY 1"])
        cluster.record("feed", SURVIVORS, [feed_of(table, home)])
    record_objects(cluster)
    ours = "IN ('public', 'office')"
    for sql in [
        "SELECT * FROM office.refs ORDER BY id",
        "SELECT obj_description('bookings'::regclass, 'pg_class')",
        f"SELECT indexdef FROM pg_indexes WHERE schemaname {ours} ORDER BY 1",
        f"""SELECT table_name, column_name, data_type, is_nullable, column_default, is_identity
            FROM information_schema.columns WHERE table_schema {ours} ORDER BY 1, 2""",
    ]:
        assert cluster.record("schema", ["A", "B"], [sql])[0].startswith("[")
    for kind, site, user, sql, expected in [
        ("index", "A", None, "INSERT INTO bookings VALUES ('D', 900, 'r1')", "!23505"),
        ("index", "B", None, "INSERT INTO bookings VALUES ('LANE', 900, 'r1')", "!23505"),
        ("index", "A", None, "UPDATE customers SET name = 'Acme'", "!23505"),
        ("schema", "C", None, "INSERT INTO boxes VALUES ('C', 10, 1)", "!23503"),
        ("schema", "A", None, "INSERT INTO sailings VALUES ('A', 900, -1)", "!23514"),
        ("schema", "A", None, "SELECT * FROM dropped", "!42P01"),
        ("schema", "C", None, "DELETE FROM bookings WHERE port = 'D'", "!42501"),
        ("role", "C", "auditor", "SELECT count(*) FROM boxes WHERE port = 'C'", "[18]"),
        ("role", "C", "auditor", "SHOW statement_timeout", "[90s]"),
        ("role", "C", "auditor", "DELETE FROM boxes WHERE port = 'C'", "!42501"),
        ("role", "B", "till", "SELECT count(*) FROM orders WHERE port = 'B'", "[3]"),
        ("role", "B", "till", "SELECT count(*) FROM bookings WHERE port = 'B'", "!42501"),
        ("role", "B", "till", "SELECT nextval('tickets')", "!42501"),
        ("role", "C", "till", "SELECT 1", "!28000"),
        ("role", "A", "desk", "DROP TABLE keyless", "!42501"),
        ("role", "A", "chief", "SELECT count(*) > 0 FROM tidemark.schema_dump", "[t]"),
    ]:
        answer = cluster.record(kind, [site], [sql], user)
        assert answer == [expected], (sql, answer)


def record_objects(cluster):
    """Those of objects.sql."""
    for kind, sql, expected in [
        ("row", "SELECT * FROM office.parcels ORDER BY id", "[1,held,2,(Oslo,5),{booked},4]"),
        ("row", "SELECT * FROM office.parcel_log ORDER BY id", "[1]"),
        ("row", "SELECT * FROM office.parcel_count", "[3]"),
        ("index", "SELECT id FROM office.parcels WHERE lower((stop).town) = 'lima'", "[2]"),
        ("index", "INSERT INTO office.parcels VALUES (9, 'booked', 1, '(OSLO,1)')", "!23505"),
        ("schema", "INSERT INTO office.parcels VALUES (9, 'held', 0)", "!23514"),
        ("schema", "INSERT INTO office.parcels VALUES (13, 'held', 1)", "!P0001"),
        ("schema", "SELECT pubname, tablename FROM pg_publication_tables", "[warehouse,parcels]"),
    ]:
        answer = cluster.record(kind, ["A"], [sql])
        assert answer[0] == expected, (sql, answer)


def record_fragment(cluster, table, owner, holders):
    """Only the writer is asked, so the other holders may be away."""
    sites = sorted(holders, key=lambda site: site != WRITERS[owner])
    cluster.record("row", sites, [rows_of(table, owner)])
    cluster.record("version", sites, [rows_of(table, owner, "*, _version")])
    cluster.record("feed", sites, [feed_of(table, owner)])
    for column in {"bookings": ["customer"], "cargo": ["weight"]}.get(table, []):
        sql = f"SELECT {column}, id FROM {table} WHERE port = '{owner}' AND {column} BETWEEN 0 AND 999 ORDER BY 1, 2"
        assert f"{table}_by_{column}" in "".join(cluster.do(sites[0], f"EXPLAIN {sql}"))
        cluster.record("index", sites, [sql])


def rows_of(table, owner, columns="*"):
    return f"SELECT {columns} FROM {table} WHERE port = '{owner}' ORDER BY 1, 2"


def feed_of(table, owner):
    return f"SELECT seq, position, op, key, new_row FROM tidemark.changes('{table}', '{owner}', 0, 100000)"


def kill_in_flight(cluster):
    """C dies with pieces of a large update, B while it installs one, and A while it stages one that it has not answered.

    Each leaves updates that its holders lack, and both members write the group's rows until they die.
    """
    acknowledged = cluster.facts["acknowledged"]

    def write_group(site, number):
        with contextlib.suppress(psycopg.OperationalError):
            if cluster.ask(site, [f"INSERT INTO traffic VALUES ('LANE', '{site}', {number})"]) == []:
                acknowledged.append(f"[{site},{number}]")

    def kill_during(sql, site, sign):
        name = cluster.leader(site)["node"]
        with ThreadPoolExecutor() as pool:
            answer = pool.submit(cluster.ask, "A", [PATIENTLY, sql])
            wait_until(lambda: cluster.status(name)[sign], pause=0)
            for node in cluster.sites[site]["nodes"]:
                os.kill(node["pid"], signal.SIGKILL)
        return answer

    with repeating([lambda number: write_group("A", number), lambda number: write_group("B", number)] * 2):
        wait_until(lambda: len(acknowledged) > 40)
        assert all(cluster.leader(site)["lanes"]["has_late_lane"] for site in "AB")
        assert kill_during(cargo("A", 1000, 1500), "C", "updates_staged").result() == []
        cluster.do("B", cargo("B", 1000, 5), "DELETE FROM cargo WHERE port = 'B' AND id < 4", cargo("B", 2000, 200))
        record_fragment(cluster, "cargo", "B", ["B", "C"])
        cluster.do("A", cargo("A", 5000, 5), "DELETE FROM cargo WHERE port = 'A' AND id < 4")
        wait_until(lambda: not cluster.leader("B")["uninstalled_bytes"])
        update = "UPDATE cargo SET weight = weight + 100 WHERE port = 'A'"
        assert kill_during(update, "B", "uninstalled_bytes").result() == []
        record_fragment(cluster, "cargo", "A", SURVIVORS)
        insert = "INSERT INTO unanswered SELECT 'A', i, repeat('paper ', 500) FROM generate_series(1, 8000) i"
        assert kill_during(insert, "A", "updates_staged").exception()


class Cluster:
    def __init__(self, folder):
        self.folder, self.sites, self.questions = folder, {}, {}
        self.facts = {"tickets": {}, "acknowledged": []}

    def run(self, *words, check=True):
        subprocess.run([PROGRAM, *words], cwd=self.folder, env=os.environ | {"TIDEMARK_DIR": "data"}, check=check)

    def up(self, *words):
        self.run("up", *words, "--detach", "--memory", "32", "--stop-with", str(os.getpid()))
        self.sites = json.loads((self.folder / "data/endpoints.json").read_text())["sites"]
        self.token = tomllib.loads((self.folder / "data/secrets.toml").read_text())["admin_token"]

    def status(self, name):
        node = next(node for node in self.sites[name[0]]["nodes"] if node["name"] == name)
        request = urllib.request.Request(f"http://{node['admin']}/status", headers={"Authorization": f"Bearer {self.token}"})
        with urllib.request.urlopen(request) as answer:
            return json.load(answer)

    def leader(self, site):
        return self.status(self.status(f"{site}-1")["leader"])

    def ask(self, site, steps, user=None):
        """The rows and errors of these steps, on one connection. A step is a query string, or a pipeline of statements."""
        login = {"user": user, "password": user} if user else {}
        try:
            connection = psycopg.connect(self.sites[site]["dsn"], autocommit=True, **login)
        except psycopg.OperationalError as error:
            # libpq does not pass on the SQLSTATE of a login.
            if "may not log in" in str(error):
                return ["!28000"]
            raise
        with contextlib.closing(connection):
            connection.pgconn.nonblocking = 0
            return [line for step in steps for result in exchange(connection.pgconn, step) for line in lines_of(result)]

    def do(self, site, *steps, user=None):
        """Each step must succeed, once it is not refused."""
        answer = []
        for part in [steps] if steps[0] == "BEGIN" else [[step] for step in steps]:
            answer += self.insist(site, [PATIENTLY, *part], user)
            assert not any(line.startswith("!") for line in answer), (part, answer)
        return answer

    def insist(self, site, steps, user):
        for _ in range(100):
            if not REFUSALS.intersection(answer := self.ask(site, steps, user)):
                return answer
            time.sleep(0.2)
        raise TimeoutError((steps, answer))

    def record(self, kind, sites, steps, user=None):
        """A later release must give, at each of these sites, the answer that the first gives now."""
        answer = self.insist(sites[0], ["SET tidemark.max_lag = 0", *steps], user)
        self.questions[repr((sites, steps, user))] = {
            "kind": kind,
            "sites": sites,
            "user": user,
            "steps": steps,
            "answer": answer,
        }
        return answer

    def archive(self, name, *parts):
        record = self.facts | {"made_at": int(time.time()), "questions": list(self.questions.values())}
        (self.folder / "record.json").write_text(json.dumps(record, indent=1))
        for top in (self.folder / part for part in [*parts, "record.json"]):
            for path in [top, *top.rglob("*")]:
                inner = path.relative_to(self.folder)
                # These name this machine's paths, and nothing reads them at a start.
                if {"logs", "stalls", "endpoints.json", "origin"}.intersection(inner.parts) or path.name.startswith("LOG"):
                    continue
                entry, contents = tarfile.TarInfo(f"{name}/{inner}"), b"" if path.is_dir() else path.read_bytes()
                assert bytes(self.folder) not in contents, path
                entry.type = tarfile.DIRTYPE if path.is_dir() else tarfile.REGTYPE
                entry.size, entry.mode, entry.mtime = len(contents), path.stat().st_mode, int(path.stat().st_mtime)
                KEPT.append((entry, contents))


def exchange(connection, step):
    if isinstance(step, str):
        connection.send_query(step.encode())
        return list(iter(connection.get_result, None))
    connection.enter_pipeline_mode()
    for sql, *values in step:
        connection.send_query_params(sql.encode(), [value.encode() for value in values])
    connection.pipeline_sync()
    results = [result for _ in range(len(step) + 1) for result in iter(connection.get_result, None)]
    connection.exit_pipeline_mode()
    return results


def lines_of(result):
    """As crates/tidemark/tests/support/wire.rs shows them."""
    if result.status == pq.ExecStatus.FATAL_ERROR:
        if not (code := result.error_field(pq.DiagnosticField.SQLSTATE)):
            raise psycopg.OperationalError(result.error_message)
        return ["!" + code.decode()]
    rows = ([result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples))
    shown = (["NULL" if value is None else value.decode("latin-1").translate(ESCAPES) for value in row] for row in rows)
    return [f"[{','.join(row)}]" for row in shown]


@contextlib.contextmanager
def running(*words):
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder).resolve())
        cluster.up(*words)
        try:
            yield cluster
        finally:
            cluster.run("down")


@contextlib.contextmanager
def repeating(jobs):
    """Calls each job again and again on a thread of its own, with a number that no other call gets."""
    is_over, numbers = threading.Event(), itertools.count()

    def repeat(job):
        while not is_over.is_set():
            job(next(numbers))
            is_over.wait(0.01)

    with ThreadPoolExecutor(len(jobs)) as pool:
        ends = [pool.submit(repeat, job) for job in jobs]
        try:
            yield
        finally:
            is_over.set()
    for end in ends:
        end.result()


def wait_until(is_so, pause=0.05):
    deadline = time.monotonic() + 60
    while not is_so():
        assert time.monotonic() < deadline, "it did not come about"
        time.sleep(pause)


main()
