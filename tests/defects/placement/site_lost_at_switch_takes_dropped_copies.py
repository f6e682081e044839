"""A site dies for good at the step `switch`. Retiring it erases the copies that the change was about to drop, although they are the last.

Here B hands over to A, and A dies. B is healthy and has every row of its own, and `retire A` makes it erase them.
Cause: the removal takes the place of `settled`, and counts only the holders of the new placement (`after_losing` in crates/base/src/placement/retiring.rs).
Broken: P121, "whatever any survivor has read stays". `retire` says "no site has a copy", which is false.
Run it with `copy` for an `apply` that drops B's copy of A's rows instead.
"""
import os, signal, subprocess, sys, time
from common import *

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n"
is_copy = "copy" in sys.argv
owner = "A" if is_copy else "B"

with cluster(TOML + ('[copies.bookings]\nA = ["B"]\n' if is_copy else ""), "--memory", "128") as (folder, sites):
    writer = connect(sites[owner])
    sql(writer, "CREATE TABLE bookings (owner text, id integer, PRIMARY KEY (owner, id))")
    sql(writer, f"INSERT INTO bookings SELECT '{owner}', g FROM generate_series(1, 100) g")
    tidemark(folder, "fault", "slow", "C", "300").check_returncode()  # So that each step takes a while.
    time.sleep(1)
    with open(f"{folder}/../new.toml", "w") as file:
        file.write(TOML + "[copies.bookings]\n")
    words = ["apply", f"{folder}/../new.toml"] if is_copy else ["retire", "B", "--heir", "A", "--yes"]
    change = subprocess.Popen([BIN, *words, "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while change.poll() is None and not any('stage="switch"' in line for line in open(sites["B"]["nodes"][0]["log"])):
        time.sleep(0.005)
    os.kill(sites["A"]["nodes"][0]["pid"], signal.SIGKILL)
    change.kill()
    time.sleep(2)
    stage = (status(folder, "B")["nodes"][0]["placement"]["change"] or {}).get("stage")
    if stage != "switch":
        not_staged(f"the change stands at {stage}")
    retired = tidemark(folder, "retire", "A", "--heir", "C", "--yes", "--accept", "--timeout", "60")
    held = attempt(connect(sites["C"]), f"SELECT count(*) FROM bookings WHERE owner = '{owner}'")
    said = [line.strip() for line in retired.stdout.splitlines() if f"rows of {owner}:" in line]
    verdict(held != [(100,)], f"retire ended with {retired.returncode}, and said {said}; the heir reads {held} of 100 rows")
