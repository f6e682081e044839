#!/usr/bin/python3
"""B hands over to A, which is lost at the switch. C is lost too, at once or after A's removal. B has all its rows, and serves no client.

Cause: an idle site refused every read (`readable` in crates/core/src/run/mod.rs). Correct: `backup --without` saves the rows, with their request
ids and B's counter, and an administrator can export them. Everything else is still refused. Run it with `at_once` or `removed` for one case.
"""
import json, os, signal, subprocess, sys, time, tomllib, urllib.request
from common import BIN, attempt, cluster, connect, not_staged, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1
[links]\nA = { B = 20, C = 20, D = 20 }\nB = { C = 20, D = 20 }\nC = { D = 20 }
[groups]\nG = ["B"]\n[copies.bookings]\nB = ["C"]\n"""
BOOK = "SET tidemark.request_id = 'first'; INSERT INTO bookings (owner) SELECT 'B' FROM generate_series(1, 100)"
COUNTS = """SELECT (SELECT count(*) FROM bookings WHERE owner = 'B'), (SELECT count(*) FROM notes WHERE owner = 'B'),
    (SELECT count(*) FROM notes WHERE owner = 'G'), (SELECT count(*) FROM rates)"""


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.01)


def run_until(folder, words, holds, victim):
    """Runs a command until `holds()`, and then kills both it and the site `victim`."""
    command = subprocess.Popen([BIN, *words, "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        await_true(lambda: holds() or command.poll() is not None, f"{words[0]} did not get far enough")
        if command.poll() is not None and not holds():
            not_staged(f"{words[0]} ended with {command.returncode}")
        os.kill(victim["nodes"][0]["pid"], signal.SIGKILL)
    finally:
        command.kill()
        command.wait()


def placement_at(folder, site):
    """Asks the node itself, since on a busy machine `tidemark status` can take longer than the switch."""
    with open(f"{folder}/secrets.toml", "rb") as file:
        token = tomllib.load(file)["admin_token"]
    request = urllib.request.Request(f"http://{site['nodes'][0]['admin']}/status", headers={"Authorization": f"Bearer {token}"})
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))["placement"]
    except OSError:
        return {}


def answer(site, text, **login):
    """A busy site may refuse anything for a while, so only an answer or a lack of rights is final."""
    deadline = time.monotonic() + 30
    while True:
        try:
            seen = attempt(connect(site, **login), text)
        except Exception as error:
            seen = str(error)
        if not isinstance(seen, str) or seen == "42501" or time.monotonic() > deadline:
            return seen
        time.sleep(0.2)


def faults_after_two_losses(case):
    with cluster(TOML, "--memory", "128") as (folder, sites):
        for site, text in [
            ("B", "CREATE TABLE IF NOT EXISTS bookings (owner text, id bigserial, PRIMARY KEY (owner, id))"),
            ("B", "CREATE TABLE IF NOT EXISTS notes (owner text, id integer, PRIMARY KEY (owner, id))"),
            ("B", "CREATE TABLE IF NOT EXISTS rates (id integer PRIMARY KEY)"),
            ("B", "SET tidemark.request_id = 'role'; CREATE ROLE desk LOGIN PASSWORD 'a long password' IN ROLE tidemark_writer"),
            ("B", BOOK),
            ("B", "INSERT INTO notes VALUES ('B', 1), ('G', 1), ('G', 2) ON CONFLICT DO NOTHING"),
            ("B", "INSERT INTO rates VALUES (1), (2), (3) ON CONFLICT DO NOTHING"),
            ("D", "INSERT INTO notes VALUES ('D', 1) ON CONFLICT DO NOTHING"),
        ]:
            await_true(lambda: not isinstance(attempt(connect(sites[site]), text), str), f"{text} failed")
        tidemark(folder, "fault", "slow", "C", "300", check=True)  # So that each step takes a while.
        change = lambda: placement_at(folder, sites["B"]).get("change") or {}
        run_until(folder, ["retire", "B", "--heir", "A", "--yes"], lambda: change().get("stage") == "switch", sites["A"])
        if case == "removed":
            run_until(folder, ["retire", "A", "--heir", "C", "--yes", "--lost"], lambda: change().get("number", 0) > 1, sites["C"])
        else:
            os.kill(sites["C"]["nodes"][0]["pid"], signal.SIGKILL)
        time.sleep(2)
        placement = placement_at(folder, sites["B"])
        stands = (placement.get("change") or {}).get("number"), (placement.get("change") or {}).get("stage")
        has_settled = case == "removed" and placement.get("stream_ends", {}).get("A", {}).get("has_settled")
        if has_settled or stands not in ([(2, "settled"), (3, "announce")] if case == "removed" else [(1, "switch")]):
            not_staged(f"{case}: B stands at {stands}, or has erased its rows")

        asked, desk = "SET tidemark.use_unaccepted_rows = on; ", {"user": "desk", "password": "a long password"}
        seen = {
            "a plain read": (answer(sites["B"], "SELECT count(*) FROM bookings"), "42501"),
            "another role's read": (answer(sites["B"], asked + "SELECT count(*) FROM bookings", **desk), "42501"),
            "a write": (answer(sites["B"], asked + "INSERT INTO notes VALUES ('B', 2)"), "42501"),
            "a read": (answer(sites["B"], asked + COUNTS), [(100, 1, 2, 3)]),
            "a read that names no owner": (answer(sites["B"], asked + "SELECT count(*) FROM bookings"), [(100,)]),
        }
        saved, without = f"{folder}/../saved", ["--without", "A", "--without", "C"]
        runs = (tidemark(folder, "backup", saved, *without) for _ in range(3))
        last = next((run for run in runs if run.returncode == 0), None) or tidemark(folder, "backup", saved, *without)
        seen["the backup"] = (last.returncode == 0 and "B, G that may be INCOMPLETE" in last.stdout or last.stdout + last.stderr[-300:], True)
        if last.returncode == 0:
            tidemark(folder, "down")
            with cluster(TOML, "--memory", "128") as (other, restored):
                if tidemark(other, "restore", saved, *["--accept"] * (case == "removed")).returncode:
                    return {"the restore": "failed"}
                answer(restored["B"], BOOK)
                seen["the restored rows, after a repeat"] = (answer(restored["B"], COUNTS), [(100, 1, 2, 3)])
                seen["a new booking"] = (answer(restored["B"], "SET tidemark.request_id = 'next'; INSERT INTO bookings (owner) VALUES ('B')"), 1)
                seen["D's rows"] = (answer(restored["D"], "SELECT id FROM notes WHERE owner = 'D'"), [(1,)])
        return {what: got for what, (got, wanted) in seen.items() if got != wanted}


faults = {case: faults_after_two_losses(case) for case in sys.argv[1:] or ("at_once", "removed")}
verdict(any(faults.values()), f"what went wrong: {faults}")
