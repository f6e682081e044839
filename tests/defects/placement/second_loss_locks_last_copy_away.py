#!/usr/bin/python3
"""A is lost in a change of placement, and C before A's rows have been gathered. B has the last copy of them, and nothing can read it.

That copy is one that the change was dropping, or one that B had been filled with as A's heir. Neither counts among the loss's holders, which
alone could show sealed rows (`may_salvage` in crates/core/src/run/mod.rs). Correct: an administrator can read it, after asking to.
Run it with `dropped`, `filled` or `idle` for one case. In the last, B was handing its own rows over to A.
"""
import json, re, signal, subprocess, sys, time, urllib.request
from _steps import send, take_turns
from common import BIN, attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n"


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.01)


def run_until(folder, sites, words, holds, sides):
    """Runs a command until B's status `holds()`, and then kills both it and the last of the `sides`."""
    command = subprocess.Popen([BIN, *words, "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        take_turns(sites, sides, lambda: holds() or command.poll() is not None)
        has_ended = command.poll() is not None and not holds()
        send(sites, sides[-1], signal.SIGKILL)
        send(sites, sides[:-1], signal.SIGCONT)
        if has_ended:
            not_staged(f"{words[0]} ended with {command.returncode}")
    finally:
        command.kill()
        command.wait()


def placement_at(folder, site):
    """`tidemark status` would wait for the paused nodes."""
    token = re.search(r'admin_token = "(.*)"', open(f"{folder}/secrets.toml").read())[1]
    request = urllib.request.Request(f"http://{site['nodes'][0]['admin']}/status", headers={"Authorization": f"Bearer {token}"})
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))["placement"]


def read_after_two_losses(case):
    owner = "B" if case == "idle" else "A"
    count = f"SELECT count(*) FROM bookings WHERE owner = '{owner}'"
    with cluster(TOML + ('[copies.bookings]\nA = ["B"]\n' if case == "dropped" else ""), "--memory", "128") as (folder, sites):
        for text in (
            "CREATE TABLE IF NOT EXISTS bookings (owner text, id integer, PRIMARY KEY (owner, id))",
            f"INSERT INTO bookings SELECT '{owner}', g FROM generate_series(1, 100) g ON CONFLICT DO NOTHING",
        ):
            await_true(lambda: not isinstance(attempt(connect(sites[owner]), text), str), f"{text} failed")
        tidemark(folder, "fault", "slow", "C", "300", check=True)  # So that each step takes a while.
        placement = lambda: placement_at(folder, sites["B"])
        change = lambda: placement().get("change") or {}
        with open(f"{folder}/../new.toml", "w") as file:
            file.write(TOML + "[copies.bookings]\n")
        words, is_due = {
            "dropped": (["apply", f"{folder}/../new.toml"], lambda: change().get("stage") == "switch"),
            "filled": (["retire", "A", "--heir", "B", "--yes"], lambda: change().get("rows_filled", 0) >= 100),
            "idle": (["retire", "B", "--heir", "A", "--yes"], lambda: change().get("stage") == "switch"),
        }[case]
        run_until(folder, sites, words, is_due, "BCA")
        time.sleep(2)
        before = change()
        if before.get("stage") != ("fill" if case == "filled" else "switch"):
            not_staged(f"{case}: the change stands at {before.get('stage')}")
        first = before["number"]
        heir = "B" if case == "filled" else "C"
        is_removed = lambda: change().get("number", 0) > first
        run_until(folder, sites, ["retire", "A", "--heir", heir, "--yes", "--lost"], is_removed, "BC")
        after = placement()
        last = after.get("change") or not_staged(f"{case}: B shows no change")
        if last["number"] > first + 1 and last["stage"] != "announce":
            not_staged(f"{case}: the gathering has got to {last['stage']}")
        end = after["stream_ends"].get("A", {})
        if case == "dropped" and end.get("has_settled") or case == "filled" and not end.get("is_filled"):
            not_staged(f"{case}: B has no copy")
        try:
            at_b = connect(sites["B"])
            plain = attempt(at_b, count)
            sql(at_b, "SET tidemark.use_unaccepted_rows = on")
        except Exception as error:
            return str(error)
        return attempt(at_b, count) if isinstance(plain, str) else f"{plain} without asking"


seen = {case: read_after_two_losses(case) for case in sys.argv[1:] or ("dropped", "filled")}
verdict(any(rows != [(100,)] for rows in seen.values()), f"of 100 rows, an administrator reads {seen}")
