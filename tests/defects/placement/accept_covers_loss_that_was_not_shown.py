#!/usr/bin/python3
"""`retire --yes --accept` shows a table as kept whole, and then accepts it as incomplete without a word.

Here B is only cut off from A and C, and gets one more write through to C between the preview and its removal.
Cause: `carry_out` in crates/tidemark/src/commands/retire/mod.rs accepted whatever the gathering found. Correct: it says so and stops.
"""
import signal, subprocess, time
from common import BIN, attempt, cluster, connect, failed, not_staged, status, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }
[copies.slots]\nB = ["A"]\n[copies.bookings]\nB = ["A", "C"]\n"""


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.1)


def insist(site, text):
    await_true(lambda: not isinstance(attempt(connect(sites[site]), text), str), f"{text} failed")


def book(number):
    insist("B", f"INSERT INTO slots VALUES ('B', {number}) ON CONFLICT DO NOTHING; INSERT INTO bookings VALUES ('B', {number}) ON CONFLICT DO NOTHING")


def await_booking(site, number):
    await_true(lambda: attempt(connect(sites[site]), "SELECT max(id) FROM bookings WHERE port = 'B'") == [(number,)], f"{site} lacks {number}")


with cluster(TOML, "--memory", "128") as (folder, sites):
    for table in "slots", "bookings":
        insist("B", f"CREATE TABLE IF NOT EXISTS {table} (port text, id integer, PRIMARY KEY (port, id))")
    book(1)
    await_booking("A", 1)
    tidemark(folder, "fault", "partition", "B", "A,C", check=True)
    words = [BIN, "retire", "B", "--heir", "A", "--yes", "--lost", "--give-up-running", "--accept", "--dir", folder]
    retire = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        if not any("slots, rows of B: from the copy at A" in line for line in retire.stdout):
            not_staged("the slots were not shown as whole")
        retire.send_signal(signal.SIGSTOP)
        if status(folder, "A")["nodes"][0].get("placement", {}).get("number") != 0:
            not_staged("B had been removed already")
        tidemark(folder, "fault", "pause", "A", check=True)
        tidemark(folder, "fault", "heal", check=True)
        tidemark(folder, "fault", "partition", "B", "A", check=True)
        book(2)
        await_booking("C", 2)
        tidemark(folder, "fault", "kill", "B", check=True)
        tidemark(folder, "fault", "resume", "A", check=True)
        # The command would refuse at once if it learned that B has been heard.
        await_true(lambda: all("B" not in status(folder, it)["nodes"][0]["placement"]["sites_heard"] for it in "AC"), "B is still heard")
        retire.send_signal(signal.SIGCONT)
        said, code = retire.stdout.read(), retire.wait()
    finally:
        retire.kill()
        retire.wait()
    insist("A", "SELECT id FROM slots WHERE port = 'B'")
    if attempt(connect(sites["A"]), "SELECT max(id) FROM slots WHERE port = 'B'") != [(1,)]:
        not_staged("the slot got through as well")
    write = attempt(connect(sites["A"]), "INSERT INTO slots VALUES ('B', 2)")
    is_told = "slots, rows of B: the best copy, at A, is older" in said
    if code and not is_told:
        failed("the command failed for another reason")
    verdict(not is_told or code == 0 or write == 1, f"told: {is_told}; it ended with {code}; taking the sold slot again gave {write}")
