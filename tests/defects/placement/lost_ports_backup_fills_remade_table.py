#!/usr/bin/python3
"""`retire --backup` loads a table that it cannot recognise, if only the names of the columns match. So rows come back into a table
that was made anew, and with a backup of an earlier release two tables that have swapped names get each other's rows.

Cause: `misfit` in crates/tidemark/src/commands/retire/from_backup.rs. Broken: P121 and P85.
Correct: it loads nothing, and names each such table. Only `--other-cluster` has them matched by name.
"""
import hashlib, json, time
from pathlib import Path
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

TABLES = "remade", "live", "shadow"
CREATE = "CREATE TABLE {} (o text, k int, price int, PRIMARY KEY (o, k))"
SWAP = "ALTER TABLE live RENAME TO aside; ALTER TABLE shadow RENAME TO live; ALTER TABLE aside RENAME TO shadow"


def run(connection, text):
    """Only a refusal, which has no effect, is tried again."""
    deadline = time.monotonic() + 30
    while (answer := attempt(connection, text)) in ("55T01", "55T02", "57014") and time.monotonic() < deadline:
        time.sleep(0.1)
    if isinstance(answer, str):
        not_staged(f"{text} gave {answer}")
    return answer


def forget_identities(saved, names):
    """An earlier release wrote none."""
    file, sums = saved / "manifest.json", saved / "SHA256SUMS"
    digest = lambda: hashlib.sha256(file.read_bytes()).hexdigest()
    before, manifest = digest(), json.loads(file.read_text())
    for table in manifest["tables"]:
        if table["name"] in names:
            del table["identity"], table["shape"]
    file.write_text(json.dumps(manifest))
    sums.write_text(sums.read_text().replace(before, digest()))


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n", "--memory", "128") as (folder, sites):
    a, b, saved = connect(sites["A"]), connect(sites["B"]), Path(folder).parent / "saved"
    run(b, "; ".join(map(CREATE.format, TABLES)))
    run(b, "; ".join(f"INSERT INTO {table} VALUES ('B', 1, {price})" for price, table in enumerate(TABLES)))
    if tidemark(folder, "backup", saved).returncode:
        failed("the backup failed")
    forget_identities(saved, ("live", "shadow"))
    for change in "DROP TABLE remade", CREATE.format("remade"), SWAP:
        run(a, change)
    tidemark(folder, "fault", "kill", "B", check=True)
    retired = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--backup", saved, "--timeout", "60")
    if retired.returncode and "have changed" not in retired.stderr:
        failed(f"retire failed: {retired.stderr.strip()}")
    named = {table for table in TABLES if f"{table}, in table-" in retired.stderr}
    prices = {table: run(a, f"SELECT price FROM {table} WHERE o = 'B'") for table in TABLES}
    verdict(named != set(TABLES) or any(prices.values()), f"retire names {sorted(named)}, and the heir has {prices}")
