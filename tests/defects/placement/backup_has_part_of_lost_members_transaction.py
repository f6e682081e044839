#!/usr/bin/python3
"""B moves 10 between two rows of a group, and only C hears of it. C then changes one of those rows, which A does hear. Both are lost.

`backup --without B --without C` has that row with B's change in it, and the other without. It names the group as incomplete.
Cause: each member's writes come in a stream of their own, and the backup takes all that has come.
Correct: C's write is kept. Unless the rows add up to 200, `restore` names the group and fails, and no writer can use them until they are accepted.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }
[groups]\nG = ["A", "B", "C"]\n[settings]\norder = ["B", "C", "A"]\n"""


def await_true(holds, what):
    deadline = time.monotonic() + 30
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.1)


def insist(site, text):
    await_true(lambda: not isinstance(attempt(connect(sites[site]), text), str), f"{text} failed")


with cluster(TOML, "--memory", "128") as (folder, sites):
    insist("B", "CREATE TABLE IF NOT EXISTS slots (owner text, id integer, free integer, note text, PRIMARY KEY (owner, id))")
    insist("B", "INSERT INTO slots VALUES ('G', 1, 100), ('G', 2, 100) ON CONFLICT DO NOTHING")
    await_true(lambda: attempt(connect(sites["A"]), "SELECT count(*) FROM slots") == [(2,)], "the rows did not arrive")
    tidemark(folder, "fault", "partition", "A", "B", check=True)
    insist("B", "UPDATE slots SET free = 70 + 20 * id WHERE owner = 'G'")
    insist("C", "UPDATE slots SET note = 'seen' WHERE owner = 'G' AND id = 1")
    seen = "SET tidemark.use_unaccepted_rows = on; SET tidemark.without_sites = 'B,C'; SELECT note FROM slots WHERE owner = 'G' AND id = 1"
    await_true(lambda: attempt(connect(sites["A"]), seen) == [("seen",)], "C's write did not arrive")
    for site in "BC":
        tidemark(folder, "fault", "kill", site, check=True)
    saved = f"{folder}/../saved"
    if tidemark(folder, "backup", saved, "--without", "B", "--without", "C").returncode:
        failed("the backup failed")
    free = [int(line.split("\t")[2]) for line in open(f"{saved}/table-1.txt")]
    if "seen" not in open(f"{saved}/table-1.txt").read():
        verdict(True, "the backup lacks C's write")
    if sum(free) == 200:
        not_staged("B's transaction came whole")
    tidemark(folder, "down")
    with cluster(TOML, "--memory", "128") as (other, sites):
        restored = tidemark(other, "restore", saved)
        uses = "UPDATE slots SET note = '' WHERE owner = 'G'", "INSERT INTO slots SELECT 'A', id, free FROM slots WHERE owner = 'G' ON CONFLICT DO NOTHING"
        answers = [attempt(connect(sites["A"]), text) for text in uses]
        if not restored.returncode or "The rows of G" not in restored.stderr or answers != ["55T02"] * 2:
            verdict(True, f"the backup has {free}, its restore ended with {restored.returncode}, and writers got {answers}")
        tidemark(other, "restore", "--accept", check=True)
        for text in uses:
            insist("A", text)
        verdict(False, f"the backup has {free}, which waited to be accepted")
