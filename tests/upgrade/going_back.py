"""What this release stores before `tidemark upgrade` is read, written and backed up by the earlier one."""

import json
import os
import subprocess
import sys
from pathlib import Path

from common import BIN, attempt, cluster, connect, sql, verdict

EARLIER, THIS = BIN, sys.argv[1]
OBJECTS = Path(__file__).resolve().parents[1] / "stored/objects.sql"
VIEWS = """CREATE FUNCTION sized(wanted integer) RETURNS SETOF integer LANGUAGE sql
    AS 'SELECT id FROM office.parcels WHERE size = wanted';
CREATE VIEW by_name AS SELECT * FROM sized(wanted => 2);
CREATE VIEW by_database AS SELECT id FROM tidemark.office.parcels"""
QUERIES = [
    f"SELECT * FROM {it} ORDER BY 1"
    for it in ["by_name", "by_database", "office.parcels", "office.parcel_log", "office.parcel_count"]
]


def run(program, *words):
    return subprocess.run([program, *words, "--dir", folder], capture_output=True, text=True, check=False)


def run_on(program):
    run(program, "down").check_returncode()
    run(program, "up", "--detach", "--stop-with", str(os.getpid())).check_returncode()
    return connect(json.loads(Path(folder, "endpoints.json").read_text())["sites"]["A"])


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), "CREATE SCHEMA office")
    new = run_on(THIS)
    for statements in [*OBJECTS.read_text().split("\n\n"), VIEWS, "ALTER TABLE office.parcel_log ALTER id TYPE bigint"]:
        sql(new, statements)
    sql(new, "DELETE FROM office.parcel_log WHERE id = 3")
    answers = [sql(new, query) for query in QUERIES]
    old = run_on(EARLIER)
    wrong = [query for query, answer in zip(QUERIES, answers, strict=True) if attempt(old, query) != answer]
    wrong += ["INSERT"] * (attempt(old, "INSERT INTO office.parcels VALUES (4, 'held', 2)") != 1)
    wrong += ["backup"] * bool(run(EARLIER, "backup", f"{folder}/../monday").returncode)
verdict(wrong, f"after going back, these fail or differ: {wrong}")
