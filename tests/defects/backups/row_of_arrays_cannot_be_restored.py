#!/usr/bin/python3
"""A row of a few large arrays is only 3 MB in the store, but more than COPY lets one row take in memory. `backup` says "Saved", and `restore` leaves it out.

Correct: each row that a client may write comes back. So does such a row in a backup that has it already.
"""
import hashlib, os
from common import attempt, cluster, connect, sql, tidemark, verdict

TOML = "[sites]\nA = 1\n"
SUMMARY = "SET statement_timeout = '120s'; SELECT id, cardinality(d) FROM flags ORDER BY id"


def add_row(backup, elements):
    """As an earlier release could have written it."""
    with open(f"{backup}/table-1.txt", "a") as file:
        file.write("\t".join(["A", "9", *["{" + ",".join("t" * elements) + "}"] * 4]) + "\n")
    names = [line.split()[1] for line in open(f"{backup}/SHA256SUMS")]
    with open(f"{backup}/SHA256SUMS", "w") as file:
        file.writelines(f"{hashlib.sha256(open(os.path.join(backup, name), 'rb').read()).hexdigest()}  {name}\n" for name in names)


with cluster(TOML, "--memory", "2048") as (folder, sites), cluster(TOML, "--memory", "2048") as (new_folder, new_sites):
    a, backup = connect(sites["A"]), f"{folder}-backup"
    sql(a, "SET statement_timeout = '120s'; CREATE TABLE flags (port text, id int, a bool[], b bool[], c bool[], d bool[], PRIMARY KEY (port, id))")
    array = lambda elements: f"('{{' || repeat('t,', {elements - 1}) || 't}}')::bool[]"
    told = [attempt(a, f"INSERT INTO flags SELECT 'A', {id}, x, x, x, x FROM (SELECT {array(elements)}) AS it (x)") for id, elements in ((1, 500_000), (2, 900_000))]
    told.append(attempt(a, f"UPDATE flags SET (a, b, c, d) = (x, x, x, x) FROM (SELECT {array(900_000)}) AS it (x) WHERE id = 1"))
    tidemark(folder, "backup", backup, check=True)
    add_row(backup, 900_000)
    restore = tidemark(new_folder, "restore", backup)
    rows = attempt(connect(new_sites["A"]), SUMMARY)
    is_right = told == [1, "54000", "54000"] and restore.returncode == 0 and rows == [(1, 500_000), (9, 900_000)]
    verdict(not is_right, f"the writes get {told}, restore exits with {restore.returncode} ({restore.stderr.strip()!r}), and the table has {rows}")
