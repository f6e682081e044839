#!/usr/bin/python3
"""`retire --backup` loads the rows of another cluster, which has the same names, as the lost port's. It says nothing.
It then refuses the right backup, and advises a flag that it does not have.

Broken: P121. Correct: it changes nothing unless it is told that this is meant, and says how to go on with the other backup.
"""
import os, re, time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n"


def run(connection, text):
    """Only a refusal, which has no effect, is tried again."""
    deadline = time.monotonic() + 60
    while (answer := attempt(connection, text)) in ("53T01", "55T01", "55T02", "57014") and time.monotonic() < deadline:
        time.sleep(0.1)
    if isinstance(answer, str):
        not_staged(f"{text} gave {answer}")
    return answer


def save(folder, sites, price):
    b = connect(sites["B"])
    run(b, "CREATE TABLE prices (o text, k int, price int, PRIMARY KEY (o, k))")
    run(b, f"INSERT INTO prices VALUES ('B', 1, {price})")
    if tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the backup failed")
    return f"{folder}-saved"


with cluster(TOML, "--memory", "128") as (folder, sites), cluster(TOML, "--memory", "128") as (other_folder, other_sites):
    own, foreign, a = save(folder, sites, 100), save(other_folder, other_sites, 7), connect(sites["A"])
    tidemark(folder, "fault", "kill", "B", check=True)
    prices = lambda: run(a, "SELECT price FROM prices WHERE o = 'B'")

    def retire(backup, *flags, refusal=None):
        done = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--timeout", "120", "--backup", backup, *flags)
        if done.returncode and not (refusal and re.search(refusal, done.stderr)):
            failed(f"retire failed: {done.stderr.strip()}")
        return done

    if not retire(foreign, refusal="nothing has been changed.*another cluster").returncode:
        verdict(True, f"another cluster's backup is taken, and the heir has {prices()}")
    retire(foreign, "--other-cluster")
    meant = prices()
    if not (advice := re.search(r"and then remove (.*)", retire(own, refusal="progress").stderr)):
        verdict(True, "it does not say how to go on with the right backup")
    run(a, "SET tidemark.use_unaccepted_rows = on")
    run(a, "DELETE FROM prices WHERE o = 'B'")
    os.remove(advice[1])
    retire(own)
    verdict([meant, prices()] != [[(7,)], [(100,)]], f"it refuses; with the flag the heir has {meant}, and with its own backup {prices()}")
