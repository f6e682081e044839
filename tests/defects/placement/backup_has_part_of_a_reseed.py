#!/usr/bin/python3
"""One member of a group is lost while it reseeds the other. `backup --without` it had some of the rows of each of its transfers.

Cause: a reseed brings rows in the order of their keys, and the backup took all that had come.
Correct: the rows add up to 200,000, and the survivor's writes are there, also in rows that the reseed has replaced.
"""
import os, signal, time
from common import attempt, cluster, connect, not_staged, restart_with, status, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[groups]\nG = ["A", "B"]\n[settings]\norder = ["B", "A"]\n"""
# 38 MB in all, which takes several round trips.
TRANSFER = "UPDATE slots SET free = CASE WHEN id > 1000 THEN 101 ELSE 99 END, pad = repeat(md5(id::text), 600) WHERE owner = 'G' AND id % 20 = {}"


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.05)


def insist(text, site="B"):
    await_true(lambda: not isinstance(attempt(connect(sites[site]), text), str), f"{text} failed")


def has_dropped_stream():
    """The newest part is always kept, so this writes a little more."""
    insist("UPDATE slots SET pad = '' WHERE owner = 'G' AND id = 2000")
    return status(folder, "B")["nodes"][0].get("stream_bytes", 1 << 30) < 1 << 20


def is_reseeded():
    ends = status(folder, "A")["nodes"][0].get("placement", {}).get("stream_ends", {})
    return not ends.get("B", {}).get("is_clean", True)


with cluster(TOML, "--memory", "256") as (folder, sites):
    restart_with(folder, sites["B"], sites["B"]["nodes"][0], "--stream-kept-mib", "1")
    insist("CREATE TABLE IF NOT EXISTS slots (owner text, id integer, free integer, pad text, PRIMARY KEY (owner, id))")
    insist("INSERT INTO slots SELECT 'G', n, 100, '' FROM generate_series(1, 2000) n ON CONFLICT DO NOTHING")
    await_true(lambda: attempt(connect(sites["A"]), "SELECT count(*) FROM slots") == [(2000,)], "the rows did not arrive")
    insist("UPDATE slots SET pad = 'by A' WHERE owner = 'G' AND id <= 1000", "A")
    # This waits until A's fence is gone, which would hold B up during the cut.
    insist("UPDATE slots SET pad = '' WHERE owner = 'G' AND id + 0 = 2000")
    tidemark(folder, "fault", "partition", "A", "B", check=True)
    for number in range(20):
        insist(TRANSFER.format(number))
    await_true(has_dropped_stream, "the stream was kept")
    tidemark(folder, "fault", "slow", "A", "700", check=True)
    tidemark(folder, "fault", "heal", check=True)
    await_true(is_reseeded, "no reseed was seen")
    os.kill(sites["B"]["nodes"][0]["pid"], signal.SIGKILL)
    saved = f"{folder}/../saved"
    await_true(lambda: tidemark(folder, "backup", saved, "--without", "B").returncode == 0, "the backup failed")
    rows = [line.rstrip("\n").split("\t") for line in open(f"{saved}/table-1.txt")]
    free, lost = sum(int(row[2]) for row in rows), sum(int(row[1]) <= 1000 and not row[3] for row in rows)
    verdict(free != 200_000 or lost > 0, f"the rows add up to {free}, and {lost} are older than the survivor's write")
