"""A lost port's parents come from a backup that is older than their children. `retire --accept` opens orphans under valid keys.

Class: wrong
Promise: P83, a foreign key holds at every position, across owners too.
Cause: only rows that had been written since the gathering were tried, and only against parents that their own site held.
Right outcome: just the orphans are named, and nothing is accepted until they have parents.
"""

import re

from _continuous import apply
from _limits import becomes, must, patiently
from _lost import RETIRE, UNACCEPTED
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB.C = 5
[report_copies.calls]\nB = ["A"]\n[report_copies.tags]\nB = ["A"]\n"""
TABLES = """CREATE TABLE ships (port text, n int, code numeric, sign char(4), PRIMARY KEY (port, n), UNIQUE (port, code, sign));
CREATE TABLE calls (port text, n int, ship bigint, PRIMARY KEY (port, n), FOREIGN KEY (port, ship) REFERENCES ships);
CREATE TABLE tags (port text, n int, sign text, PRIMARY KEY (port, n), FOREIGN KEY (port, n, sign) REFERENCES ships (port, code, sign));
CREATE TABLE visits (port text, n int, home text, PRIMARY KEY (port, n), FOREIGN KEY (home, n) REFERENCES ships)"""
ADD = """INSERT INTO ships VALUES ('B', {0}, {0}.00, 'x'''); INSERT INTO calls VALUES ('B', {0}, {0}), ('B', -{0}, NULL);
INSERT INTO tags VALUES ('B', {0}, 'x''')"""

with cluster(CLUSTER + '[copies.ships]\nB = ["C"]\n') as (folder, sites):

    def add(number):
        sql(b, ADD.format(number))
        visit = f"INSERT INTO visits VALUES ('C', {number}, 'B')"
        becomes(lambda: patiently(sites["C"], visit) == 1, 60) or not_staged("there is no visit")

    sql(b := connect(sites["B"]), TABLES), add(1), must(folder, "backup", saved := f"{folder}/../saved"), add(2)
    apply(folder, CLUSTER).check_returncode(), must(folder, "fault", "kill", "B")
    first = tidemark(folder, *RETIRE, "--backup", saved, "--accept")
    named = sorted(re.findall(r"(\w+): \(port, n\)=\((.*)\) has no parent", first.stderr))
    patiently(sites["A"], UNACCEPTED + "INSERT INTO ships VALUES ('B', 2, 2.0, 'x''')")
    must(folder, *RETIRE, "--backup", saved, "--accept")
verdict(named != [("calls", "B, 2"), ("tags", "B, 2"), ("visits", "C, 2")], f"of three orphans, these are named: {named}")
