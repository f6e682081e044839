#!/usr/bin/python3
"""A and C survive B, which had begun to reseed C. `backup --without B` lacked a row that A had inserted and B had then updated.

Cause: the backup passes over what the reseed has brought, and C had collected A's version beneath it.
Correct: A's acknowledged row is in the backup.
"""
import os, signal, threading, time
from common import attempt, cluster, connect, not_staged, restart_with, status, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 300, C = 300 }\nB = { C = 10 }\n[groups]\nG = ["A", "B", "C"]
[copies.berths]\nA = ["C"]\n[copies.padding]\n[settings]\norder = ["B", "A", "C"]\nlate_tables = ["padding"]\nlanes = "off"\n"""


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.05)


def insist(site, text):
    await_true(lambda: not isinstance(attempt(connect(sites[site]), text), str), f"{text} failed")


def pad(site, owner, batches):
    """Writes 4 MB for each batch."""
    for batch in range(batches):
        rows = f"SELECT '{owner}', n + {batch * 100}, repeat(md5(n::text), 1200) FROM generate_series(1, 100) n"
        insist(site, f"INSERT INTO padding {rows} ON CONFLICT DO NOTHING")


def has_dropped_stream():
    """The newest part is always kept, so this writes a little more."""
    insist("B", "UPDATE padding SET pad = '' WHERE owner = 'G' AND id = 1")
    return status(folder, "B")["nodes"][0].get("stream_bytes", 1 << 30) < 1 << 20


def end_at(site):
    return status(folder, site)["nodes"][0].get("placement", {}).get("stream_ends", {}).get("B", {})


def insert_at_a_while_c_is_cut_off():
    """B grants A's fence before the cut, and A commits well after it. So C has as many of B's records as A, but an older mark."""
    connection, answers, pid = connect(sites["A"]), [], sites["A"]["nodes"][0]["pid"]
    await_true(lambda: attempt(connection, "SELECT count(*) FROM berths") == [(1,)], "the row did not arrive")
    time.sleep(2)
    insert = threading.Thread(target=lambda: answers.append(attempt(connection, "INSERT INTO berths VALUES ('G', 2, 0)")))
    insert.start()
    time.sleep(0.25)
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(0.35)
        attempt(connect(sites["B"]), "INSERT INTO padding VALUES ('G', 0, '')")
        time.sleep(0.1)
        tidemark(folder, "fault", "partition", "C", "A,B", check=True)
        time.sleep(1.2)
    finally:
        os.kill(pid, signal.SIGCONT)
    insert.join()
    if answers != [1]:
        not_staged(f"the insert got {answers}")
    time.sleep(1)


with cluster(TOML, "--memory", "256") as (folder, sites):
    restart_with(folder, sites["B"], sites["B"]["nodes"][0], "--stream-kept-mib", "1")
    insist("B", "CREATE TABLE IF NOT EXISTS berths (owner text, id integer, free integer, PRIMARY KEY (owner, id))")
    insist("B", "CREATE TABLE IF NOT EXISTS padding (owner text, id integer, pad text, PRIMARY KEY (owner, id))")
    insist("B", "INSERT INTO berths VALUES ('G', 1, 0) ON CONFLICT DO NOTHING")
    insert_at_a_while_c_is_cut_off()
    tidemark(folder, "fault", "partition", "B", "A,C", check=True)
    time.sleep(0.5)
    insist("B", "UPDATE berths SET free = 1 WHERE owner = 'G'")
    # B's version leaves the window of history, and A's stream goes on past it.
    time.sleep(7)
    insist("A", "INSERT INTO berths VALUES ('A', 1, 0) ON CONFLICT DO NOTHING")
    pad("B", "G", 10)
    await_true(has_dropped_stream, "the stream was kept")
    tidemark(folder, "fault", "slow", "C", "700", check=True)
    tidemark(folder, "fault", "partition", "A", "B", check=True)
    await_true(lambda: not end_at("C").get("is_clean", True), "no reseed was seen")
    time.sleep(0.3)
    os.kill(sites["B"]["nodes"][0]["pid"], signal.SIGKILL)
    if end_at("C").get("is_clean", True) or end_at("C").get("record", 0) < end_at("A").get("record", 0):
        not_staged("the reseed ended, or A has more of B's stream")
    # C writes its cache back, which collects old versions, and forgets the cache.
    pad("C", "C", 30)
    restart_with(folder, sites["C"], sites["C"]["nodes"][0])
    # Without B it cannot tell that its disk is the latest, and so confirms no backup.
    await_true(lambda: tidemark(folder, "resume", "C").returncode == 0, "C was not resumed")
    saved = f"{folder}/../saved"
    await_true(lambda: tidemark(folder, "backup", saved, "--without", "B").returncode == 0, "the backup failed")
    ids = sorted(line.split("\t")[1] for line in open(f"{saved}/table-1.txt") if line.startswith("G\t"))
    verdict(ids != ["1", "2"], f"the group's rows in the backup are {ids}")
