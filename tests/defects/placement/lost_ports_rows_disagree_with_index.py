#!/usr/bin/python3
"""A port is lost while it reseeds the only copy of its rows, which then has some of the new rows and none of their index entries.

After `retire`, `WHERE code = 1` gave a row whose code is 2, and a unique index held two rows with one value, for good.
Correct: an index gives what a scan gives, before and after the acceptance, which waits until the duplicate is gone. That goes for a block
that began before the index was mended, too.
"""
import os, signal, time
from concurrent.futures import ThreadPoolExecutor
from common import attempt, cluster, connect, not_staged, restart_with, status, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }
[copies.slots]\nB = ["A", "C"]\n[settings]\norder = ["B", "A", "C"]\n"""
TABLE = "CREATE TABLE IF NOT EXISTS slots (owner text, id integer, code integer, pad text, PRIMARY KEY (owner, id), UNIQUE (owner, code))"
ROWS = "INSERT INTO slots SELECT 'B', n, n, '' FROM generate_series(1, 2000) n ON CONFLICT DO NOTHING"
# 38 MB in all, which takes several round trips. Each row takes the next one's code.
CHANGE = "UPDATE slots SET code = id + 1, pad = repeat(md5(id::text), 600) WHERE owner = 'B' AND id BETWEEN {0} AND {0} + 99"


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.05)


def insist(site, text):
    answers = []
    await_true(lambda: answers.append(attempt(connect(sites[site]), text)) or not isinstance(answers[-1], str), f"{text} failed")
    return answers[-1]


def read(site, condition):
    return insist(site, f"SET tidemark.max_lag = 0; SELECT id, code FROM slots WHERE owner = 'B' AND {condition} ORDER BY id")


def has_dropped_stream():
    """The newest part is always kept, so this writes a little more."""
    insist("B", "UPDATE slots SET pad = '' WHERE owner = 'B' AND id = 2000")
    return status(folder, "B")["nodes"][0].get("stream_bytes", 1 << 30) < 1 << 20


def is_reseeded(site):
    ends = status(folder, site)["nodes"][0].get("placement", {}).get("stream_ends", {})
    return not ends.get("B", {}).get("is_clean", True)


def compare(when):
    for site in "AC":
        for test in "= 1", "= 2", "BETWEEN 1 AND 3000":
            if read(site, f"code {test}") != read(site, f"code + 0 {test}"):
                verdict(True, f"{when}, the index at {site} gives other rows than a scan for code {test}")


def retire(*flags):
    return tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--timeout", "120", *flags)


with cluster(TOML, "--memory", "256") as (folder, sites):
    restart_with(folder, sites["B"], sites["B"]["nodes"][0], "--stream-kept-mib", "1")
    insist("B", TABLE), insist("B", ROWS)
    await_true(lambda: all(len(read(site, "true")) == 2000 for site in "AC"), "the rows did not arrive")
    tidemark(folder, "fault", "partition", "B", "rest", check=True)
    for first in range(1901, 0, -100):
        insist("B", CHANGE.format(first))
    await_true(has_dropped_stream, "the stream was kept")
    for site in "AC":
        tidemark(folder, "fault", "slow", site, "700", check=True)
    tidemark(folder, "fault", "heal", check=True)
    await_true(lambda: is_reseeded("A") and is_reseeded("C"), "no reseed was seen")
    os.kill(sites["B"]["nodes"][0]["pid"], signal.SIGKILL)
    for site in "AC":
        tidemark(folder, "fault", "slow", site, "0", check=True)
    blocks = []
    with ThreadPoolExecutor() as pool:
        gathered = pool.submit(await_true, lambda: retire().returncode == 0, "the rows were not gathered")
        # One block, from as soon as the rows can be read.
        while not gathered.done() and not blocks:
            block = connect(sites["A"])
            rows = attempt(block, "BEGIN READ ONLY; SELECT count(*) FROM slots WHERE owner = 'B' AND code + 0 > id")
            blocks += [block] * (not isinstance(rows, str) and rows != [(0,)])
        gathered.result()
    changed = len(read("A", "code + 0 > id"))
    if not 0 < changed < 2000:
        not_staged(f"{changed} rows had come")
    compare("before the acceptance")
    refused = retire("--accept")
    if f"(owner, code)=(B, {changed + 1})" not in refused.stderr or not refused.returncode:
        verdict(True, f"with two rows of one code, --accept ends with {refused.stderr[-200:]!r}")
    insist("A", f"SET tidemark.use_unaccepted_rows = on; DELETE FROM slots WHERE owner = 'B' AND id = {changed + 1}")
    await_true(lambda: retire("--accept").returncode == 0, "the rows were not accepted")
    for block in blocks:
        if attempt(block, "SELECT code FROM slots WHERE owner = 'B' AND code = 1") == [(2,)]:
            verdict(True, "after the acceptance, an older block asks for the code 1, and gets 2")
    compare("after the acceptance")
    insist("A", "INSERT INTO slots VALUES ('B', 0, 1, '') ON CONFLICT (owner, id) DO NOTHING")
    told = []
    twice = "INSERT INTO slots VALUES ('B', -1, 2, '')"
    await_true(lambda: told.append(attempt(connect(sites["A"]), twice)) or told[-1] in (1, "23505"), "no write was taken")
    verdict(told[-1] != "23505", f"{changed} of 2000 rows had come, and a second row with a code gets {told[-1]}")
