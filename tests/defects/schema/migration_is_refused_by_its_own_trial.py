#!/usr/bin/python3
"""A transaction writes a row that breaks a constraint, mends it, and then adds the constraint. It gets 55000, however often it is retried.

It runs again once the owners have vouched for their rows, and its first write is then taken for a stranger's (`note_breaking_write` in
crates/sql/src/validation.rs). Promise P92. A row that it has not mended must still fail the constraint.
"""
from common import attempt, cluster, connect, sql, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[groups]\nG = ["A", "B"]\n[copies.t0]\nA = ["B"]\n'
BAD = "INSERT INTO {t} VALUES ('{owner}', 2, NULL, 1)"
MEND = "UPDATE {t} SET x = 2, y = 2 WHERE port = '{owner}' AND id = 2"
CONSTRAINTS = [
    ("ALTER TABLE {t} ALTER x SET NOT NULL", "23502"),
    ("ALTER TABLE {t} ADD CHECK (y = id)", "23514"),
    ("ALTER TABLE {t} ADD UNIQUE (port, y)", "23505"),
]

with cluster(TOML, "--memory", "256") as (folder, sites):
    at_a, seen, tables = connect(sites["A"]), [], (f"t{n}" for n in range(99))

    def check(owner, requests, expected):
        """Each of `requests` is sent by itself, to a new table."""
        table = next(tables)
        sql(at_a, f"CREATE TABLE {table} (port text, id int, x int, y int, PRIMARY KEY (port, id))")
        sql(at_a, f"INSERT INTO {table} VALUES ('{owner}', 1, 1, 1)")
        outcomes = [attempt(at_a, request.format(t=table, owner=owner)) for request in requests]
        if (errors := [outcome for outcome in outcomes if isinstance(outcome, str)]) != expected:
            seen.append(f"{requests} for {owner} gave {errors}, not {expected}")

    for constraint, violation in CONSTRAINTS:
        # Once the constraint is made, it refuses the same row.
        check("A", [f"{BAD}; {MEND}; {constraint}", BAD.replace("2", "3")], [violation])
        check("G", ["BEGIN", BAD, MEND, constraint, "COMMIT"], [])
        # The second attempt finds the first one's verdicts, which say nothing of the row.
        undone = ["BEGIN", "SAVEPOINT s", constraint, "ROLLBACK TO s"]
        check("A", [*undone, BAD, constraint, "ROLLBACK"], [violation])
        check("A", [*undone, BAD, "COMMIT", constraint], [violation])
    # B's rows may refer to A's rows of t0, so A has to promise that it keeps its keys.
    child = "CREATE TABLE child (port text, id int, other text, PRIMARY KEY (port, id), FOREIGN KEY (other, id) REFERENCES t0)"
    outcome = attempt(at_a, f"DELETE FROM t0 WHERE port = 'A' AND id = 1; {child}")
    seen += [f"deleting a parent before adding the foreign key gave {outcome}"] * (outcome != -1)
    verdict(bool(seen), "; ".join(seen) or "each constraint was judged by the rows as its transaction had left them")
