"""P157, P165, P166: three emergencies in a deployed cluster under load, each handled by the manual's steps and nothing else.

A runaway report is found and stopped within a minute, a mass delete is traced to its role, and a stolen leader's key is replaced
with no booking refused. `--control` leaves out the step that shuts the thief out, and must fail.
"""

import collections
import contextlib
import itertools
import json
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from common import BIN, verdict
from pq import Connection, Error

SITES = ["SGSIN", "NLRTM"]
NODES = [f"{site}-{number}" for site in SITES for number in (1, 2, 3)]
SCHEMA = """
CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage));
CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id));
CREATE TABLE history (port text, id int, PRIMARY KEY (port, id));
CREATE FUNCTION book(p text, n int) RETURNS void LANGUAGE sql AS
  'UPDATE sailings SET free = free - 1 WHERE port = p AND voyage = n % 10; INSERT INTO bookings VALUES (p, n)';
CREATE USER reports PASSWORD 'a long secret' IN ROLE tidemark_writer;
INSERT INTO history SELECT 'SGSIN', n FROM generate_series(1, 5000) n;
"""
wrong, ids, booked, errors, stopping = [], itertools.count(), collections.defaultdict(set), [], threading.Event()
processes, waits = {}, [0]


def tidemark(*words):
    done = subprocess.run([BIN, *words], capture_output=True, text=True, check=False)
    print(f"$ tidemark {' '.join(words)}\n{(done.stdout + done.stderr)[:900] * ('--json' not in words)}", flush=True)
    return done


def eventually(step, limit=30):
    deadline = time.monotonic() + limit
    while time.monotonic() < deadline:
        with contextlib.suppress(Error):
            if result := step():
                return result
        time.sleep(0.3)


def terminal(site):
    return Path(f"terminals/{site}/dsn").read_text().strip().replace("=tls/", f"=terminals/{site}/tls/")


def administrator(site):
    dsn = json.loads(Path("prod/operator/endpoints.json").read_text())["sites"][site]["dsn"]
    return Connection(dsn.replace("=tls/", "=prod/operator/tls/"))


def reports():
    return Connection(re.sub("//.*@", "//reports:a%20long%20secret@", terminal("SGSIN")))


def status():
    return json.loads(tidemark("status", "--json", "--dir", "prod/operator").stdout)["sites"]["SGSIN"]


def sell(site, number):
    """A lost connection or an unknown outcome is no refusal: the request is sent again under its id."""
    connection, id, began = None, next(ids), time.monotonic()
    while not stopping.wait(0.01):
        try:
            connection = connection or Connection(re.sub("@.*?/", f"@{addresses[f'{site}-{number}'][0]}/", terminal(site)))
            connection.run(f"SELECT tidemark.request_id('{id}'), book('{site}', {id})")
            booked[site].add(id), waits.append(time.monotonic() - began)
            id, began = next(ids), time.monotonic()
        except Error as error:
            errors.append(error)
            connection = connection and connection.close()


def stop_runaway_report():
    def report():
        with contextlib.suppress(Error):
            while connection := reports():
                with contextlib.suppress(Error):
                    connection.run("SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b")

    (client := threading.Thread(target=report, daemon=True)).start()
    began, top = time.monotonic(), ["top", "--dir", "prod/operator"]
    for step in "--cancel", "--terminate":
        row = eventually(lambda: re.search(r"^.*\breports\b.*generate_series.*", tidemark(*top).stdout, re.MULTILINE))
        if step == "--terminate":
            administrator("SGSIN").run("ALTER ROLE reports NOLOGIN")
        tidemark(*top, step, re.search(r"(?<!\S)\d+(?!\S)", row[0])[0])
    client.join(began + 60 - time.monotonic())
    if client.is_alive():
        wrong.append("the report still runs after a minute")
    administrator("SGSIN").run("ALTER ROLE reports LOGIN")
    return round(time.monotonic() - began, 1)


def trace_mass_delete():
    reports().run("DELETE FROM history WHERE port = 'SGSIN'")
    lines = [line for name in NODES[:3] for line in Path(f"{name}.log").read_text().splitlines()]
    found = [line for line in lines if "tidemark::audit" in line and "a large write" in line and "DELETE" in line]
    print(*found)
    if len(found) != 1 or '"user":"reports"' not in found[0]:
        wrong.append(f"the delete is not traced: {found}")


def replace_stolen_key(stolen):
    for step in ["trust", "switch"] if "--control" in sys.argv else ["trust", "switch", "shut", "finish"]:
        words = "deploy", "cluster.toml", "--out", "prod", "--rotate", step, "--without", stolen
        if not eventually(lambda words=words: tidemark(*words).returncode == 0):
            return wrong.append(f"the step {step} is refused")
        for name in set(NODES) - {stolen}:
            shutil.copytree(f"prod/nodes/{name}", name, dirs_exist_ok=True)
            processes[name].send_signal(signal.SIGHUP)
            time.sleep(1)
        if step in ("trust", "finish"):
            shutil.copytree("prod/terminals", "terminals", dirs_exist_ok=True)
    time.sleep(3)
    administrator("SGSIN").run("INSERT INTO history VALUES ('SGSIN', 0)")
    time.sleep(2)
    if thief.rows("SELECT id FROM history WHERE port = 'SGSIN'"):
        wrong.append("the stolen node is still sent rows")


with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder), contextlib.ExitStack() as stack:
    with contextlib.ExitStack() as sockets:
        ports = (sockets.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in itertools.count())
        addresses = {name: [f"127.0.0.1:{next(ports)}" for _ in range(3)] for name in NODES}
    listed = ["{{ client = '{}', peer = '{}', admin = '{}' }}".format(*addresses[name]) for name in NODES]
    Path("cluster.toml").write_text(
        f"[sites]\nSGSIN = [{', '.join(listed[:3])}]\nNLRTM = [{', '.join(listed[3:])}]\n[links]\nSGSIN.NLRTM = 90\n"
        "[copies.sailings]\nSGSIN = ['NLRTM']\nNLRTM = ['SGSIN']\n[settings]\nadmin_sites = ['SGSIN']\n"
    )
    tidemark("deploy", "cluster.toml", "--out", "prod", "--memory", "256", "--data-dir", f"{folder}/data").check_returncode()
    shutil.copytree("prod/terminals", "terminals")
    for name in NODES:
        shutil.copytree(f"prod/nodes/{name}", name)
        log = stack.enter_context(open(f"{name}.log", "w"))
        processes[name] = stack.enter_context(subprocess.Popen([f"{name}/start", "--log-format", "json"], stdout=log, stderr=log))
        stack.callback(processes[name].kill)
    stack.callback(stopping.set)
    roles = "".join(path.read_text() for path in Path("prod/roles").iterdir())
    eventually(lambda: administrator("SGSIN").run(SCHEMA + roles))
    for site in SITES:
        administrator(site).run(f"INSERT INTO sailings SELECT '{site}', n, 0 FROM generate_series(0, 9) n")
    stolen = status()["leader"]
    thief = Connection(re.sub("@.*?/", f"@{addresses[stolen][0]}/", terminal("SGSIN")))
    sellers = [threading.Thread(target=sell, args=name.split("-"), daemon=True) for name in NODES * 2 if name != stolen]
    for seller in sellers:
        seller.start()
    seconds = stop_runaway_report()
    trace_mass_delete()
    replace_stolen_key(stolen)
    stopping.set()
    for seller in sellers:
        seller.join()
    for site in SITES:
        text = f"SET tidemark.max_lag = 0; SELECT id FROM bookings WHERE port = '{site}'"
        if lost := booked[site] - {int(id) for (id,) in administrator(site).rows(text)}:
            wrong.append(f"{len(lost)} bookings of {site} are lost")
    wrong += [f"{error}" for error in errors if error.code not in (None, "40003")][:3]
codes = dict(collections.Counter(error.code for error in errors))
verdict(wrong, f"{wrong or ''} report stopped in {seconds} s; {len(waits)} bookings, longest {max(waits):.2f} s, errors {codes}")
