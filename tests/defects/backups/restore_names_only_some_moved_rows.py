#!/usr/bin/python3
"""A backup's incomplete rows share 1,500 ids with another owner's. `restore` named the first 1,000, and did not say that there were more.

Correct: once the rows that it names are deleted, no id is there twice (P82).
"""
import hashlib, json, os
from common import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

TOML, ROWS = "[sites]\nA = 1\nD = 1\n[links]\nA = { D = 2 }\n", 1500


def add_moved_rows(backup):
    """As if they had moved from D to A, and had come back under D when that was lost."""
    manifest = json.load(open(f"{backup}/manifest.json")) | {"owners": ["A", "D"], "incomplete": ["D"]}
    manifest["tables"][0]["rows"] = 2 * ROWS
    with open(f"{backup}/manifest.json", "w") as file:
        json.dump(manifest, file)
    with open(f"{backup}/table-1.txt", "w") as file:
        file.writelines(f"{id}\t{port}\n" for port in "AD" for id in range(ROWS))
    names = [line.split()[1] for line in open(f"{backup}/SHA256SUMS")]
    with open(f"{backup}/SHA256SUMS", "w") as file:
        file.writelines(f"{hashlib.sha256(open(os.path.join(backup, name), 'rb').read()).hexdigest()}  {name}\n" for name in names)


def run(site, text):
    connection = connect(site)
    sql(connection, "SET statement_timeout = '120s'; SET tidemark.max_lag = 0; SET tidemark.use_unaccepted_rows = on")
    if (answer := attempt(connection, text)) in ("40001", "40003", "53T01", "55T01", "55T02", "57014"):
        not_staged(f"{text[:60]} got {answer}")
    return answer


with cluster(TOML, "--memory", "128") as (folder, sites), cluster(TOML, "--memory", "128") as (new_folder, new_sites):
    run(sites["A"], "CREATE TABLE boxes (id serial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port')")
    if tidemark(folder, "backup", backup := f"{folder}-backup").returncode:
        failed("the backup failed")
    add_moved_rows(backup)
    if "Run the same command again" in (restored := tidemark(new_folder, "restore", backup)).stderr:
        not_staged("the restore did not end")
    deleted = [run(new_sites["D"], f"DELETE FROM {line}") for line in restored.stderr.splitlines() if line.startswith("  boxes WHERE ")]
    left = [run(new_sites[port], f"SELECT count(*) FROM boxes WHERE port = '{port}'") for port in "AD"]
    verdict(left != [[(ROWS,)], [(0,)]], f"it names {deleted} rows, and without those A and D have {left}")
