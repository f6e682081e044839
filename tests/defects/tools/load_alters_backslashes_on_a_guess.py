r"""`load` with no --format stores C:\new\table with a newline and a tab in it, and reports success.

Class: wrong
Promise: P117, `load` "reads each line as it was saved or names it". docs/loading.md only lists which format is the default.
Cause: crates/tidemark/src/commands/load/dialect.rs. `Dialect::confirm` lets \\ \b \f \n \r \t \v pass under a guess of `text`, and
`Dialect::of` takes one \N field for proof of `text`, even in a .tsv, so that every other backslash is dropped too.
Right outcome: the values are stored as they stand in the file, or the load stops and asks for --format.
"""

from _limits import load, said
from defaults import cluster, connect, failed, sql, verdict

CASES = [
    ("a.txt", [r"C:\new\table"]),
    ("b.txt", [r"\\files\reports"]),
    ("c.txt", [r"PORT\tom", r"PORT\bill"]),
    ("d.tsv", [r"D:\Docs\Invoices", r"\N"]),
]
wrong = []
with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    for name, values in CASES:
        for table, options in ((f"control_{name[0]}", ["--format", "tsv"]), (f"case_{name[0]}", [])):
            sql(a, f"CREATE TABLE {table} (port text, id integer, path text, PRIMARY KEY (port, id))")
            done = load(folder, table, table + name, "".join(f"A\t{n}\t{it}\n" for n, it in enumerate(values)), *options)
            stored = sql(a, f"SELECT path FROM {table} WHERE id = 0")
            if options and stored != [(values[0],)]:
                failed(f"with --format tsv: {stored} {said(done)}")
            if stored != [(values[0],)] and (stored or not done.returncode):
                wrong.append(f"{name}: {values[0]!r} became {stored}")
verdict(bool(wrong), f"{len(wrong)} of {len(CASES)} files were altered: " + "; ".join(wrong))
