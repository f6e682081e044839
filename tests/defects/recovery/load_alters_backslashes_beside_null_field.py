r"""`load` with no `--format` stores `C:\new\table` with a newline and a tab in it and reports success, if any field of the `.tsv`
file is `\N`.

Class: wrong
Promise: docs/loading.md: "If `tsv` or `text` was a guess, and a value's quotes or backslashes suggest the other, the load
stops and asks for `--format`." The next sentence admits that "escapes are read ... in a file that has a `\N` field". But a
`.tsv` that writes `\N` for NULL need not escape anything else.
Cause: crates/tidemark/src/commands/load/dialect.rs. `Dialect::of` takes one `\N` for proof of `text` against the file's name,
and `Dialect::confirm` then lets COPY's own escapes pass with no remark.
Right outcome: the value is stored as it stands in the file, or the load stops and asks for `--format`.
The control's file has an empty field in place of `\N`.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

VALUE = r"C:\new\table"


def stored(table, null):
    sql(a, f"CREATE TABLE {table} (port text, id integer, path text, PRIMARY KEY (port, id))")
    with open(path := f"{folder}/../{table}.tsv", "w") as file:
        file.write(f"A\t1\t{VALUE}\nA\t2\t{null}\n")
    done = tidemark(folder, "load", table, path)
    rows = sql(a, f"SELECT path FROM {table} WHERE id = 1")
    return rows != [(VALUE,)] and bool(
        rows or not done.returncode
    ), f"{VALUE!r} became {rows}; load exited with {done.returncode}: {' '.join((done.stdout + done.stderr).split())}"


with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    a = connect(sites["A"])
    control, seen = stored("control", ""), stored("scans", r"\N")
if control[0]:
    not_staged(f"in the control {control[1]}")
verdict(*seen)
