#!/usr/bin/python3
"""An earlier release let a row of arrays take up to 256 MiB in memory. `restore` counts it twice, and so leaves out one of over 128 MiB.

Correct: the row comes back (P115).
"""
import hashlib, os
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

TOML = "[sites]\nA = 1\n"


def add_row(backup):
    """It takes 6 MiB in the store, and 137 MiB in memory."""
    with open(f"{backup}/table-1.txt", "a") as file:
        file.write("\t".join(["A", *["{" + ",".join("t" * 1_000_000) + "}"] * 6]) + "\n")
    names = [line.split()[1] for line in open(f"{backup}/SHA256SUMS")]
    with open(f"{backup}/SHA256SUMS", "w") as file:
        file.writelines(f"{hashlib.sha256(open(os.path.join(backup, name), 'rb').read()).hexdigest()}  {name}\n" for name in names)


with cluster(TOML, "--memory", "128") as (folder, sites), cluster(TOML, "--memory", "2048") as (new_folder, new_sites):
    arrays, backup = ", ".join(f"{name} bool[]" for name in "abcdef"), f"{folder}-backup"
    made = attempt(connect(sites["A"]), f"SET statement_timeout = '120s'; CREATE TABLE flags (port text PRIMARY KEY, {arrays}) WITH (tidemark.owner_column = port)")
    if made != -1 or tidemark(folder, "backup", backup).returncode:
        failed("the table or the backup failed")
    add_row(backup)
    restore = tidemark(new_folder, "restore", backup)
    if restore.returncode and "1 were rejected" not in restore.stderr:
        failed(f"the restore failed: {restore.stderr.strip()}")
    rows = attempt(connect(new_sites["A"]), "SET statement_timeout = '120s'; SELECT cardinality(f) FROM flags")
    if isinstance(rows, str):
        not_staged(f"the query got {rows}")
    verdict((restore.returncode, rows) != (0, [(1_000_000,)]), f"restore exits with {restore.returncode} ({restore.stderr.strip()[-140:]!r}), and the table has {rows}")
