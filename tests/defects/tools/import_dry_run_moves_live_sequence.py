"""`import --dry-run`, and an import that is refused, set a live sequence back and say that nothing was changed. It then gives its values again.

Class: wrong
Promise: docs/moving.md: the import "tries its schema at the cluster in a transaction that it rolls back. It changes nothing if ... a statement is
refused. `--dry-run` stops there in any case." P89: a sequence gives no value twice.
Cause: `rehearse` (crates/tidemark/src/commands/import/mod.rs:150) now runs the dump's `setval` calls, and no rollback undoes a `setval` of a sequence
that was there before. That is so for a --data-only dump, and for a whole dump whose CREATE is refused with 42P07, since the rehearsal goes on.
Right outcome: the sequence is where it was. The control is the same file without its setval.
"""

from pathlib import Path

from _limits import said
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

SCHEMA = "CREATE TABLE public.{0} (ref integer PRIMARY KEY, invoice serial);\n"
ROWS = "COPY public.{0} (ref, invoice) FROM stdin;\n1\t1\n2\t2\n\\.\n"
COUNTER = "SELECT pg_catalog.setval('public.{0}_invoice_seq', 2, true);\n"
CASES = {"data_only": (ROWS, ["--dry-run"]), "whole_dry": (SCHEMA + ROWS, ["--dry-run"]), "whole_refused": (SCHEMA + ROWS, [])}

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a, wrong = connect(sites["A"]), []

    def next_invoice(table, text, options):
        sql(a, SCHEMA.format(table))
        sql(a, f"INSERT INTO {table} SELECT generate_series(1, 5)")
        (path := Path(folder, f"{table}.sql")).write_text(text.format(table))
        print(table, said(tidemark(folder, "import", path, *options)))
        return sql(a, f"INSERT INTO {table} VALUES (6) RETURNING invoice")[0][0]

    if next_invoice("control", ROWS, ["--dry-run"]) <= 5:
        not_staged("the control repeated a value")
    for table, (text, options) in CASES.items():
        if (drawn := next_invoice(table, text + COUNTER, options)) <= 5:
            wrong.append(f"{table}: invoice {drawn} was given twice")
verdict(bool(wrong), "; ".join(wrong) or "no sequence was moved")
