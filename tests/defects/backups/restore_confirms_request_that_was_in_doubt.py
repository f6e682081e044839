"""Only half of a lost port's request is at its heir, which says so. A cluster that is restored from the heir's backup confirms it.

Class: wrong
Promise: docs/request-ids.md, "After a port is lost": if only some of its writes were kept, a repeat gets 55T07.
Cause: a restore dropped the id's provenance, by which the heir had judged it.
Right outcome: 55T07 after either kind of restore. A request that is whole gets its first answer.
"""

import tempfile

from _continuous import becomes, check, position, restored, store
from _limits import must, patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

SITES = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB.C = 10\n"
CLUSTER = SITES + '[report_copies.kept]\nC = ["A"]\n[report_copies.older]\nC = ["B"]\n[backup]\nto = "%s"\n'
BOOK = "SET tidemark.request_id = 'r{0}'; INSERT INTO kept VALUES ('C', {0}); INSERT INTO older VALUES ('C', {0}) RETURNING n"


def repeats(site):
    return [patiently(site, BOOK.format(n)) for n in (1, 2)]


def await_copy(site, table, count):
    query = f"SELECT count(*) FROM {table} WHERE port = 'C'"
    becomes(lambda: attempt(connect(sites[site]), query) == [(count,)], 60) or not_staged(f"{site} has no copy")


with store() as (_, url), tempfile.TemporaryDirectory() as tmp:
    with cluster(CLUSTER % url) as (folder, sites):
        c = connect(sites["C"])
        sql(c, "; ".join(f"CREATE TABLE {it} (port text, n integer, PRIMARY KEY (port, n))" for it in ("kept", "older")))
        sql(c, BOOK.format(1)), await_copy("B", "older", 1)
        must(folder, "fault", "kill", "B")
        sql(c, BOOK.format(2)), await_copy("A", "kept", 2)
        must(folder, "backup", f"{tmp}/of-port", "--without", "B")
        must(folder, "fault", "kill", "C"), must(folder, "fault", "start", "B")
        must(
            folder,
            "retire",
            "C",
            "--heir",
            "A",
            "--backup",
            f"{tmp}/of-port",
            "--yes",
            "--lost",
            "--accept",
            "--give-up-saved-writes",
        )
        seen = [repeats(sites["A"])]
        must(folder, "backup", f"{tmp}/of-heir")
        sql(a := connect(sites["A"]), "INSERT INTO kept VALUES ('A', 0)")
        at = position(a)
        becomes(lambda: check(url).stdout.partition(" as of ")[2] > at, 60) or not_staged("the heir saves nothing")
    with restored(url) as (_, _, sites):
        seen.append(repeats(sites["A"]))
    with cluster(SITES) as (folder, sites):
        must(folder, "restore", f"{tmp}/of-heir")
        seen.append(repeats(sites["A"]))
verdict(seen != [[[(1,)], "55T07"]] * 3, f"at the heir, after `restore URL` and after `restore FOLDER`: {seen}")
