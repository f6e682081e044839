#!/usr/bin/python3
"""B and C are lost at once, so `retire` refuses. `backup --without` leaves out the group of A, B and D, although A and D have its rows.

Cause: a member's copy is never complete while another member is away (`Owners::of` in crates/tidemark/src/commands/backup/owners.rs).
Correct: the group is saved from the member that has most of B's writes, with all that A and D have written, and is named as incomplete.
It tries B first in the order, and B last with its removal begun. Name other cases as arguments, such as `ABDC` or `BADC-sealed`.
"""
import re, subprocess, sys, time
from common import BIN, attempt, cluster, connect, not_staged, status, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1
[links]\nA = { B = 10, C = 10, D = 10 }\nB = { C = 10, D = 10 }\nC = { D = 10 }
[groups]\nG = ["A", "B", "D"]\nGONE = ["B", "C"]\n"""
IDS = "SELECT id FROM notes WHERE owner = 'G' ORDER BY id"


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.1)


def insist(site, text):
    await_true(lambda: not isinstance(attempt(connect(site), text), str), f"{text} failed")


def fault_of(case):
    order, ids = list(case[:4]), []
    toml, first = f"{TOML}[settings]\norder = {order}\n", next(site for site in order if site != "C")

    def note(site):
        ids.append((len(ids),))
        insist(sites[site], f"INSERT INTO notes VALUES ('G', {len(ids) - 1}) ON CONFLICT DO NOTHING")

    with cluster(toml, "--memory", "128") as (folder, sites):
        insist(sites["A"], "CREATE TABLE IF NOT EXISTS notes (owner text, id integer, PRIMARY KEY (owner, id))")
        for site in "ABD":
            note(site)
        await_true(lambda: all(attempt(connect(sites[site]), IDS) == ids for site in "ABD"), "the rows did not arrive")
        if first == "B":
            # It needs no fence, and so can write a row that only A gets.
            tidemark(folder, "fault", "partition", "A,B,C", "D", check=True)
            note("B")
            await_true(lambda: attempt(connect(sites["A"]), IDS) == ids, "B's last row did not arrive")
        tidemark(folder, "fault", "kill", "B", check=True)
        if first != "B":
            # B may have left a fence, but not on this row.
            note(first)
        if case.endswith("sealed"):
            tidemark(folder, "fault", "slow", "C", "1000", check=True)  # So that the gathering gets nowhere before it is lost.
            retire = subprocess.Popen([BIN, "retire", "B", "--heir", "A", "--yes", "--lost", "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            try:
                await_true(lambda: any(status(folder, site)["nodes"][0].get("placement", {}).get("number") for site in "AD"), "B was not removed")
            finally:
                retire.kill()
                retire.wait()
        tidemark(folder, "fault", "kill", "C", check=True)
        tidemark(folder, "fault", "heal", check=True)
        saved = f"{folder}/../saved"
        for _ in range(3):
            backup = tidemark(folder, "backup", saved, "--without", "B", "--without", "C")
            if backup.returncode == 0:
                break
        if not re.search(r"WITHOUT the rows of B, C, GONE, with rows of .*\bG\b.* INCOMPLETE", backup.stdout):
            return backup.stdout + backup.stderr[-300:]
        tidemark(folder, "down")
        with cluster(toml, "--memory", "128") as (other, restored):
            if tidemark(other, "restore", saved, *["--accept"] * case.endswith("sealed")).returncode:
                return "the restore failed"
            seen = []
            await_true(lambda: seen.append(attempt(connect(restored["A"]), f"SET tidemark.max_lag = 0; {IDS}")) or isinstance(seen[-1], list), "no answer")
            return None if seen[-1] == ids else f"{seen[-1]} came back of {ids}"


faults = {case: fault_of(case) for case in sys.argv[1:] or ("BADC", "ADBC-sealed")}
verdict(any(faults.values()), f"what went wrong: {faults}")
