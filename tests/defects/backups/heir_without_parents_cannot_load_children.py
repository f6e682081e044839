"""`retire --backup` cannot load a lost port's rows that refer to parents of which the heir has no real copy.

Class: promise
Promise: docs/lost-port.md: "From the backup come ... the rows that nobody had a copy of".
Cause: the load checks foreign keys, and the heir gets the port's copies only once the rows are accepted.
Right outcome: the row is loaded. The control is the manual's way round: drop the key, load, and add it again.
"""

from _limits import must, patiently, said
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }\n[copies.ships]\nA = ["C"]\n'
KEY = "ALTER TABLE calls ADD CONSTRAINT of_ship FOREIGN KEY (ship) REFERENCES ships"
with cluster(TOML) as (folder, sites):
    a = connect(sites["A"])
    sql(a, f"CREATE TABLE ships (port text PRIMARY KEY); CREATE TABLE calls (port text PRIMARY KEY, ship text); {KEY}")
    sql(a, "INSERT INTO ships VALUES ('A')")
    patiently(sites["C"], "INSERT INTO calls VALUES ('C', 'A')") == 1 or not_staged("there is no child")
    must(folder, "backup", f"{folder}/../saved"), must(folder, "fault", "kill", "C")
    retire = "retire", "C", "--lost", "--heir", "B", "--yes", "--timeout", "120", "--backup", f"{folder}/../saved"
    first = tidemark(folder, *retire)
    if first.returncode and "55T03" in said(first):
        sql(connect(sites["A"]), "SET tidemark.use_unaccepted_rows = on; ALTER TABLE calls DROP CONSTRAINT of_ship")
        must(folder, *retire, "--accept"), sql(connect(sites["A"]), f"{KEY} NOT VALID")
    rows = patiently(sites["B"], "SELECT * FROM calls WHERE port = 'C'")
    rows == [("C", "A")] or not_staged(f"the heir has {rows}")
verdict("55T03" in said(first), f"retire said: {said(first)[-300:]}")
