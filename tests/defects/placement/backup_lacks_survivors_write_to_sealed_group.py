#!/usr/bin/python3
"""A writes a group's row that does not reach D. B's removal seals the group, and C and E are lost. `backup --without` saved D's copy.

Cause: sealed rows were read as they were, without waiting for the members that survive.
Correct: the backup has A's write or fails. Once A and D hear each other, it succeeds.
"""
import subprocess, time, tomllib
from common import BIN, attempt, cluster, connect, not_staged, status, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\nE = 1
[links]\nA = { B = 10, C = 10, D = 10, E = 10 }\nB = { C = 10, D = 10, E = 10 }\nC = { D = 10, E = 10 }\nD = { E = 10 }
[groups]\nG = ["A", "B", "D"]\n[settings]\norder = ["C", "A", "D", "B", "E"]\nadmin_sites = ["C"]\n"""
IDS = "SELECT id FROM notes WHERE owner = 'G' ORDER BY id"


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.1)


def insist(site, text):
    await_true(lambda: not isinstance(attempt(connect(sites[site]), text), str), f"{text} failed")


def saved_ids(name):
    """None if the backup fails."""
    if tidemark(folder, "backup", f"{folder}/../{name}", *without).returncode == 0:
        return [line.split()[1] for line in open(f"{folder}/../{name}/table-1.txt")]


with cluster(TOML, "--memory", "128") as (folder, sites):
    insist("C", "CREATE TABLE IF NOT EXISTS notes (owner text, id integer, PRIMARY KEY (owner, id))")
    insist("A", "INSERT INTO notes VALUES ('G', 1) ON CONFLICT DO NOTHING")
    await_true(lambda: all(attempt(connect(sites[site]), IDS) == [(1,)] for site in "BD"), "the row did not arrive")
    tidemark(folder, "fault", "kill", "B", check=True)
    tidemark(folder, "fault", "partition", "A", "D", check=True)
    insist("A", "INSERT INTO notes VALUES ('G', 2) ON CONFLICT DO NOTHING")
    # The gathering waits for E, which leaves time to lose that while the rows are sealed.
    tidemark(folder, "fault", "slow", "E", "1000", check=True)
    retire = subprocess.Popen([BIN, "retire", "B", "--heir", "A", "--yes", "--lost", "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        await_true(lambda: all(status(folder, site)["nodes"][0].get("placement", {}).get("number") for site in "AD"), "B was not removed")
    finally:
        retire.kill()
        retire.wait()
    for site in "CE":
        tidemark(folder, "fault", "kill", site, check=True)
    change = status(folder, "A")["nodes"][0]["placement"]["change"]
    if (change["number"], change["stage"]) not in [(1, "settled"), (2, "announce")]:
        not_staged("the cluster got past the removal")
    retired = tomllib.load(open(f"{folder}/resolved-cluster.toml", "rb")).get("retired", {})
    without = [word for site in "BCE" if site not in retired for word in ("--without", site)]
    in_cut = saved_ids("cut")
    tidemark(folder, "fault", "heal", check=True)
    healed = saved_ids("first") or saved_ids("second") or saved_ids("third")
    verdict(in_cut not in (None, ["1", "2"]) or healed != ["1", "2"], f"in the cut it saved {in_cut}, and afterwards {healed}")
