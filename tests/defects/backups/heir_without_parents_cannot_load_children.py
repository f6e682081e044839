"""`retire --backup` cannot load a lost port's rows that refer to parents of which the heir has no real copy.

Class: promise
Promise: docs/lost-port.md: "From the backup come ... the rows that nobody had a copy of".
Cause: the load checks foreign keys, and the heir gets the port's copies only once the rows are accepted.
Right outcome: the row is loaded. If its parent has gone since the backup, nothing is accepted until that is back.
"""

from _limits import becomes, must, patiently, said
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }\n[copies.ships]\nA = ["C"]\n'
KEY = "ALTER TABLE calls ADD CONSTRAINT of_ship FOREIGN KEY (ship) REFERENCES ships"


def outcome(has_parent):
    with cluster(TOML) as (folder, sites):
        a = connect(sites["A"])
        sql(
            a,
            f"CREATE TABLE ships (port text PRIMARY KEY) WITH (tidemark.owner_column = port); CREATE TABLE calls (port text PRIMARY KEY, ship text) WITH (tidemark.owner_column = port); {KEY * has_parent}",
        )
        sql(a, "INSERT INTO ships VALUES ('A')")
        becomes(lambda: patiently(sites["C"], "INSERT INTO calls VALUES ('C', 'A')") == 1, 60) or not_staged("there is no child")
        must(folder, "backup", f"{folder}/../saved")
        if not has_parent:
            patiently(sites["C"], "DELETE FROM calls WHERE port = 'C'"), sql(a, "DELETE FROM ships WHERE port = 'A'")
            sql(a, f"SET tidemark.trust_existing_rows = on; {KEY}")
        must(folder, "fault", "kill", "C")
        retire = "retire", "C", "--lost", "--heir", "B", "--yes", "--timeout", "120", "--backup", f"{folder}/../saved", "--accept"
        first = tidemark(folder, *retire)
        if is_named := "has no parent" in said(first):
            patiently(sites["A"], "INSERT INTO ships VALUES ('A')"), must(folder, *retire)
        rows = patiently(sites["B"], "SELECT * FROM calls WHERE port = 'C'")
        is_right = rows == [("C", "A")] and (first.returncode == 0 if has_parent else is_named)
        return [] if is_right else [(has_parent, rows, said(first)[-300:])]


wrong = outcome(True) + outcome(False)
verdict(bool(wrong), f"wrong, by whether it has a parent: {wrong}")
