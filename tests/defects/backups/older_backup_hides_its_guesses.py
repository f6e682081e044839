#!/usr/bin/python3
"""A backup of a4fe59d leaves some things open, and `restore` guesses at them and exits 0. Or it leaves out a function that it could make.

Correct: `restore` and `restore --check` name each object whose meaning the backup does not settle, and no other. All of them are made.
The manifest here is as that release writes it.
"""
import hashlib, json, os, re
from common import attempt, cluster, connect, tidemark, verdict

TABLES = {"a": ["x integer", "y integer"], "b": ["x integer", "z integer"], "c": ["w integer", "y integer"], "ids": ["id integer NOT NULL"],
          "marks": ['plain "char"', 'high "char"', 'several "char"[]', "note text"]}
ROWS = {"marks": [r"\\", r"\\351", r'{a,"\\\\351"}', r"\\351"]}
SETTLED = {
    "named": "SELECT a.x FROM a JOIN b USING (x) WHERE z > 0",
    "counted": "SELECT count(*) FROM a",
    "existing": "SELECT x FROM a WHERE EXISTS (SELECT * FROM b WHERE b.x = a.x)",
    "last_is_named": "SELECT count(y) FROM (SELECT DISTINCT * FROM a) AS rows",
    "over_view": "SELECT n FROM named",
}
OPEN = {
    "joined": "SELECT count(*) FROM a NATURAL JOIN c",
    "captured": "SELECT x FROM a WHERE EXISTS (SELECT * FROM c WHERE w = y)",
    "both_sides": "SELECT count(*) FROM (SELECT * FROM a UNION SELECT * FROM b) AS rows",
    "compared": "SELECT 1 WHERE EXISTS (SELECT * FROM a EXCEPT SELECT * FROM b)",
    "grouped": "SELECT 1 AS y FROM a GROUP BY y",
    "as_json": "SELECT to_jsonb(rows) FROM (SELECT * FROM a) AS rows",
}
FUNCTIONS = {"s.seven": ("", "7"), "s.both_have": ("", "1"), "both_have": ("", "2"), "s.called": ("n integer DEFAULT seven()", "n"),
             "drawn": ("n bigint DEFAULT nextval('tickets')", "n"), "s.either": ("n integer DEFAULT both_have()", "n")}
OPTIONS = "START 1 INCREMENT 1 MINVALUE 1 MAXVALUE 2147483647 CACHE 1"
SEQUENCES = {name: f"ALTER TABLE public.ids ALTER id ADD GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME {name} {OPTIONS})" for name in ("public.ids_id_seq", "public.own")}
SEQUENCES["s.tickets"] = f"CREATE SEQUENCE s.tickets AS integer {OPTIONS}"
DUE = {*(f"view {name}" for name in OPEN), "function s.either", "identity public.ids.id", "column high of marks", "column several of marks"}


def make_backup(out):
    schema, tables, files = [("schema", "s", "CREATE SCHEMA s")], [], {}
    for name, columns in TABLES.items():
        schema.append(("table", name, f"CREATE TABLE {name} ({', '.join(columns)}) WITH (tidemark.home = 'A')"))
        names = [column.split()[0] for column in columns] + ['"tidemark.home"', '"tidemark.row"']
        tables.append({"name": name, "file": f"table-{len(tables) + 1}.txt", "columns": names, "key": [len(columns), len(columns) + 1], "rows": int(name in ROWS), "home": "A"})
        files[tables[-1]["file"]] = "\t".join([*ROWS[name], "A", "0c1d30fb-a83d-1be5-07a3-7af0c0000001\n"]) if name in ROWS else ""
    schema += [record for name, text in SEQUENCES.items() for record in (("sequence", name, text), ("divided", name, "2147483647"))]
    schema += [("function", name, f"CREATE OR REPLACE FUNCTION {name}({argument}) RETURNS integer VOLATILE LANGUAGE sql AS 'SELECT {result}::integer'") for name, (argument, result) in FUNCTIONS.items()]
    schema += [("view", name, f"CREATE VIEW public.{name} (n) AS {query}") for name, query in (SETTLED | OPEN).items()]
    manifest = {"format": 1, "position": "0006644d7a242c2f-0000-00000000", "owners": ["A"], "tables": tables,
                "schema": [dict(zip(("kind", "name", "statement"), record)) for record in schema],
                "blocks": [{"sequence": name, "site": "A", "first": 5, "last": 2147483647} for name in SEQUENCES]}
    files = {"manifest.json": json.dumps(manifest)} | files
    files["SHA256SUMS"] = "".join(f"{hashlib.sha256(text.encode()).hexdigest()}  {name}\n" for name, text in files.items())
    os.mkdir(out)
    for name, text in files.items():
        with open(f"{out}/{name}", "w") as file:
            file.write(text)


wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    make_backup(f"{folder}-backup")
    for flags in ["--check"], []:
        done = tidemark(folder, "restore", f"{folder}-backup", *flags)
        print(done.stderr)
        named = set(re.findall(r"^((?:view|function|identity|column) [^:]+):", done.stderr, re.M))
        if done.returncode == 0 or named != DUE:
            wrong.append(f"restore {flags} exits {done.returncode}, does not name {sorted(DUE - named)}, and names {sorted(named - DUE)}")
    a = connect(sites["A"])
    wrong += [f"view {name} gives {told}" for name in SETTLED | OPEN if isinstance(told := attempt(a, f"SELECT * FROM {name}"), str)]
    if (told := attempt(a, "SELECT s.called(), drawn(), s.either(), (SELECT count(*) FROM marks)")) != [(7, 5, 2, 1)]:
        wrong.append(f"the functions give {told}")
verdict(bool(wrong), "; ".join(wrong) or "all is restored, and just what is in doubt is named")
