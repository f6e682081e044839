#!/usr/bin/python3
"""An earlier release let a client write a row with arrays and `bytea` that is over 80 MiB in both of COPY's formats. `restore` named it, and left it out.

Correct: the row comes back, and another backup saves it as it was (P115).
"""
import filecmp, hashlib, os
from common import attempt, cluster, connect, failed, tidemark, verdict

TOML = "[sites]\nA = 1\n"


def add_row(backup, image_bytes=25_000_000, elements=900_000):
    """It takes 54 MiB in the store, 102 MiB as text and 89 MiB in binary."""
    with open(f"{backup}/table-1.txt", "a") as file:
        file.write("\t".join(["A", *["\\\\x" + "ff" * image_bytes] * 2, *["{" + ",".join("1" * elements) + "}"] * 4]) + "\n")
    names = [line.split()[1] for line in open(f"{backup}/SHA256SUMS")]
    with open(f"{backup}/SHA256SUMS", "w") as file:
        file.writelines(f"{hashlib.sha256(open(os.path.join(backup, name), 'rb').read()).hexdigest()}  {name}\n" for name in names)


with cluster(TOML, "--memory", "128") as (folder, sites), cluster(TOML, "--memory", "2048") as (new_folder, new_sites):
    arrays, backup = ", ".join(f"{name} bigint[]" for name in "abcd"), f"{folder}-backup"
    made = attempt(connect(sites["A"]), f"SET statement_timeout = '120s'; CREATE TABLE scans (port text PRIMARY KEY, front bytea, back bytea, {arrays}) WITH (tidemark.owner_column = port)")
    if made != -1 or tidemark(folder, "backup", backup).returncode:
        failed("the table or the backup failed")
    add_row(backup)
    restore = tidemark(new_folder, "restore", backup)
    if restore.returncode and "1 were rejected" not in restore.stderr:
        failed(f"the restore failed: {restore.stderr.strip()}")
    rows = attempt(connect(new_sites["A"]), "SET statement_timeout = '120s'; SELECT count(*) FROM scans")
    if (restore.returncode, rows) != (0, [(1,)]):
        verdict(True, f"restore exits with {restore.returncode}, the table has {rows} rows, and it says {restore.stderr.strip()[-170:]!r}")
    again = tidemark(new_folder, "backup", f"{new_folder}-backup")
    if "no backup was made" in again.stderr:
        failed(f"the second backup failed: {again.stderr.strip()}")
    is_same = filecmp.cmp(f"{backup}/table-1.txt", f"{new_folder}-backup/table-1.txt", shallow=False)
    verdict(again.returncode != 0 or not is_same, f"the row is back, another backup exits with {again.returncode}, and has the same row: {is_same}")
