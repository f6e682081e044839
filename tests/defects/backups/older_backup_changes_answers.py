#!/usr/bin/python3
"""A backup that a4fe59d made is restored with exit code 0, and a query then gives a wrong answer. A backup is the only way to upgrade.

Its manifest does not say that a column was added after a view was made, so the view now sees that column. And a `"char"` beyond ASCII,
which is refused everywhere else, is loaded and sorts first. The manifests here are as that release writes them.
Each case has PostgreSQL 15's answer, and passes with that or if `restore` fails.
"""
import hashlib, json, os
from common import attempt, cluster, connect, not_staged, tidemark, verdict

# The view was made before the column m was added.
VIEW = {"kind": "view", "name": "kinds", "statement": "CREATE VIEW public.kinds (count) AS SELECT count(*) FROM (SELECT DISTINCT * FROM t) AS rows"}
CASES = [
    ("control", ["n integer"], ["1", "1"], [VIEW], "SELECT * FROM kinds", [(1,)]),
    ("a view sees a later column", ["n integer", "m integer"], ["1\t1", "1\t2"], [VIEW], "SELECT * FROM kinds", [(1,)]),
    ('a "char" sorts wrongly', ['c "char"'], ["a", r"\\351"], [], "SELECT c::text FROM t ORDER BY t.c", [("a",), (r"\351",)]),
]


def make_backup(out, columns, rows, views):
    names = [column.split()[0] for column in columns] + ['"tidemark.home"', '"tidemark.row"']
    table = {"name": "t", "file": "table-1.txt", "columns": names, "key": [len(columns), len(columns) + 1], "rows": len(rows), "home": "A"}
    schema = [{"kind": "table", "name": "t", "statement": f"CREATE TABLE t ({', '.join(columns)}) WITH (tidemark.home = 'A')"}, *views]
    manifest = {"format": 1, "position": "0006644d7a242c2f-0000-00000000", "owners": ["A"], "tables": [table], "schema": schema}
    lines = "".join(f"{row}\tA\t0c1d30fb-a83d-1be5-07a3-7af0c000000{number}\n" for number, row in enumerate(rows, 1))
    files = {"manifest.json": json.dumps(manifest), "table-1.txt": lines}
    files["SHA256SUMS"] = "".join(f"{hashlib.sha256(text.encode()).hexdigest()}  {name}\n" for name, text in files.items())
    os.mkdir(out)
    for name, text in files.items():
        with open(f"{out}/{name}", "w") as file:
            file.write(text)


wrong = []
for name, columns, rows, views, query, due in CASES:
    with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
        make_backup(f"{folder}-backup", columns, rows, views)
        restored = tidemark(folder, "restore", f"{folder}-backup")
        answer = attempt(connect(sites["A"]), query)
        if name == "control" and answer != due:
            not_staged(f"the control gave {answer}: {restored.stderr}")
        if restored.returncode == 0 and answer != due:
            wrong.append(f"{name}: {answer}, not {due}")
verdict(bool(wrong), "; ".join(wrong) or "no answer is silently wrong")
