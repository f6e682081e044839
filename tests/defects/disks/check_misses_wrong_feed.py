#!/usr/bin/python3
"""A holder whose change feed differs from its owner's goes on answering with it, and `check` passes.

A fault in memory is staged by changing one value in the holder's process. The row has been written again since, so only the feed shows that value.
Comparing used to digest rows, indexes, the schema and request ids, but no feed.
Promises: the feed "is the same at every copy" (P29), and `check` fails if a copy differs (P72). It passes if `check` fails, or the feed is mended.
"""
import contextlib, os, re, time
from common import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[copies.notes]\nA = ["B"]\n'
FEED = "SET tidemark.max_lag = 0; SET statement_timeout = '20s'; SELECT * FROM tidemark.changes('notes', 'A', 0, 100)"


def change_memory(pid, old, new):
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for span, mode, *_ in map(str.split, open(f"/proc/{pid}/maps")):
            start, end = (int(it, 16) for it in span.split("-"))
            if mode == "rw-p" and end - start < 1 << 29:
                with contextlib.suppress(OSError):
                    for found in re.finditer(old, os.pread(memory.fileno(), end - start, start)):
                        os.pwrite(memory.fileno(), new, start + found.start())


with cluster(TOML, "--memory", "128") as (folder, sites):
    a, is_wrong = connect(sites["A"]), lambda: "the wrong value" in str(attempt(connect(sites["B"]), FEED))
    sql(a, "CREATE TABLE notes (port text, id int, body text, PRIMARY KEY (port, id))")
    sql(a, "INSERT INTO notes VALUES ('A', 1, 'the right value')")
    sql(a, "UPDATE notes SET body = 'a later value' WHERE port = 'A'")
    sql(connect(sites["B"]), FEED)
    time.sleep(1)
    try:
        change_memory(sites["B"]["nodes"][0]["pid"], b"the right value", b"the wrong value")
    except PermissionError:
        not_staged("this system does not let a process change another's memory")
    if not is_wrong():
        not_staged("the feed was not changed")
    # On a crowded machine a check can fail because it could not compare in time.
    check = tidemark(folder, "check")
    if not (passed := check.returncode == 0) and "notes" not in check.stdout + check.stderr:
        failed(f"the check failed for another reason: {check.stderr.strip()}")
    verdict(passed and is_wrong(), f"`check` {'passes' if passed else 'fails'}, and B's feed is {'wrong' if is_wrong() else 'mended'}")
