"""`load` and `import` skip what a progress file calls done, although the cluster has never had it or has lost it.

Class: loss
Promise: docs/loading.md: the load sends nothing if "it is another cluster, such as a restored one, or a site has lost a batch".
Cause: commands/load took the file's notes on trust. One of format 12 does not even name its cluster.
Right outcome: such a file resumes where it was written, and is refused at a cluster that lacks its batches or steps.
"""

import re
from pathlib import Path

from _continuous import is_saved, position, restored, store
from _limits import said
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

ROWS = 25_000
TABLES = """CREATE TABLE slots (port text, id integer, free integer, PRIMARY KEY (port, id));
CREATE TABLE bookings (id serial PRIMARY KEY, teu integer CHECK (teu > 0))"""
DUMP = "COPY public.bookings (id, teu) FROM stdin;\n1\t%s\n\\.\nSELECT pg_catalog.setval('public.bookings_id_seq', 1, true);\n"

with store() as (path, url):
    csv, dump = Path(path, "../slots.csv"), Path(path, "../dump.sql")
    commands = {csv: ["load", "slots", csv], dump: ["import", dump]}

    def write(last):
        csv.write_text("".join(f"A,{-id},{1 if id < ROWS else last}\n" for id in range(1, ROWS + 1)))
        dump.write_text(DUMP % last)

    def resume(folder, notes):
        """For each command, whether it succeeded."""
        for file, text in notes.items():
            Path(f"{file}.progress").write_text(text)
        return [not tidemark(folder, *words).returncode for words in commands.values()]

    with cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
        sql(a := connect(sites["A"]), TABLES)
        sql(a, f"INSERT INTO slots SELECT 'A', id, 1 FROM generate_series(1, {ROWS}) id")
        if not is_saved(url, at := position(a)):
            not_staged("nothing is saved")
        write("one")
        for words in commands.values():
            if not (done := tidemark(folder, *words)).returncode:
                not_staged(said(done))
        write(1)
        notes = {file: Path(f"{file}.progress").read_text() for file in commands}
        older = {file: re.sub(r'\n\{"cluster".*', "", text) for file, text in notes.items()}
        seen = {"the same cluster": resume(folder, older)}
        count = sql(a, "SELECT count(*) FROM slots WHERE id < 0")[0][0]
    with restored(url, "--until", at) as (_, folder, sites):
        seen["a restored one"] = resume(folder, older)
        own = re.findall(r'\ncluster = "(.*)"', Path(folder, "resolved-cluster.toml").read_text())[0]
        # As if this very cluster had gone back to an older disk.
        claimed = {file: re.sub(r'(\{"cluster":\[")[^"]*', rf"\g<1>{own}", text) for file, text in notes.items()}
        seen["one that has gone back"] = resume(folder, claimed)
verdict(count != ROWS or list(seen.values()) != [[True, True], [False, False], [False, False]], f"{seen}, with {count} rows")
