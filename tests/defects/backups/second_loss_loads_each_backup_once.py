"""A second port is lost while the first one's rows wait to be accepted. Its retirement loads what is left of the first one's backup.

Class: loss
Promise: docs/lost-port.md: the rows without a copy come from the backup. docs/continuous-backups.md: so do a copy's last writes.
Right outcome: all that B saved is at the heir, and its request is confirmed. A loaded row that an administrator has deleted stays so.
"""

from pathlib import Path

from _continuous import await_bases, await_saved, store
from _limits import must, patiently
from _lost import UNACCEPTED
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC.D = 5
[report_copies.copied]\nB = ["D"]\n[report_copies.notes]\nB = ["A"]\n[backup]\nto = "%s"\n"""
TABLES = "; ".join(f"CREATE TABLE {it} (port text, n int, PRIMARY KEY (port, n))" for it in ("copied", "notes", "payments"))
PAY = "SET tidemark.request_id = 'x'; INSERT INTO payments VALUES ('B', 1), ('B', 2) RETURNING n"
COPY = "SET tidemark.request_id = 'y'; INSERT INTO copied VALUES ('B', 1) RETURNING n"
ROWS = "SET tidemark.max_lag = 0; SELECT n FROM {} WHERE port = 'B' ORDER BY n"


def outcome(heir, is_loaded_at_first):
    with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
        sql(b := connect(sites["B"]), TABLES), patiently(sites["D"], ROWS.format("copied")), must(folder, "fault", "kill", "D")
        sql(b, PAY), sql(b, COPY), sql(b, "INSERT INTO notes VALUES ('B', 1)"), patiently(sites["A"], ROWS.format("notes"))
        await_saved(url, b, "--without", "D"), must(folder, "fault", "kill", "B"), must(folder, "fault", "start", "D")
        patiently(sites["D"], "INSERT INTO notes VALUES ('D', 1)", 60)
        sql(d := connect(sites["D"]), "INSERT INTO notes VALUES ('D', 2)"), await_saved(url, d, "--without", "B")
        must(
            folder,
            "retire",
            "B",
            "--heir",
            heir,
            "--yes",
            "--lost",
            *(["--backup", url] if is_loaded_at_first else ["--give-up-saved-writes"]),
        )
        if is_loaded_at_first:
            deleted = patiently(sites[heir], UNACCEPTED + "DELETE FROM payments WHERE port = 'B' AND n = 2")
            deleted == 1 or not_staged("no payment")
        await_bases(url, connect(sites["C"]), "INSERT INTO notes SELECT 'C', count(*) FROM notes WHERE port = 'C'")
        must(folder, "fault", "kill", "C")
        must(folder, "retire", "C", "--heir", "A", "--yes", "--lost", "--backup", url, "--accept")
        seen = [patiently(sites["A"], it) for it in (ROWS.format("payments"), ROWS.format("copied"), PAY, COPY)]
        right = [[(1,), (2,)][: 2 - is_loaded_at_first], [(1,)], [(1,), (2,)], [(1,)]]
        left = list(Path(folder).glob("retire-*.backup"))
        return [(heir, is_loaded_at_first, seen, left)] * (seen != right or left != [])


wrong = [it for heir in "AC" for is_loaded_at_first in (False, True) for it in outcome(heir, is_loaded_at_first)]
verdict(bool(wrong), f"wrong, by the first heir and whether its run had --backup: {wrong}")
