"""`load` refuses a sound file, in which every parent stands above its children, with 23503.

Class: promise
Promise: docs/loading.md: a load stops for "a row that its site refuses ... with the cause and the line's number. Correct that line". No line is wrong.
Cause: `send_file` (crates/tidemark/src/commands/load/mod.rs) sends one site's batches on several connections, so a later one can commit first.
Right outcome: it loads, as COPY does. The control has --connections 1.
"""

from pathlib import Path

from defaults import cluster, connect, not_staged, sql, tidemark, verdict


def error(table, *options):
    sql(a, f"CREATE TABLE {table} (id int PRIMARY KEY, parent int REFERENCES {table})")
    file = Path(folder).parent / f"{table}.csv"
    file.write_text("id,parent\n" + "".join(f"{n},{n // 2 or ''}\n" for n in range(1, 10101)))
    done = tidemark(folder, "load", table, file, *options)
    return done.stderr if done.returncode else None


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    if control := error("control", "--connections", "1"):
        not_staged(control)
    found = [it for it in (error(f"accounts{n}") for n in range(5)) if it]
verdict(bool(found), f"{len(found)} of 5 loads failed: {found[:1]}")
