"""`import` refreshes all materialized views in the one transaction that adds the foreign keys, so views that each fit stop it for good.

Class: promise
Promise: docs/moving.md: "It changes nothing if ... a statement is refused", and "If an import stops, run the same command again".
  The dry run passes. The import loads all rows, gets `54000` at every run, and leaves open tables with no foreign key or trigger.
Cause: `Import::carry_out` in crates/tidemark/src/commands/import/mod.rs sends all of `after_rows` as one transaction, and `kind_of`
  (dump.rs) puts each REFRESH there. So the views together must fit in 64 MiB. The rehearsal refreshes them while they are empty.
Right outcome: the import ends, as it does in the control with one such view. Each view has 900 rows and 27 MB, and refreshes by hand.
"""

from pathlib import Path

from defaults import attempt, cluster, connect, not_staged, tidemark, verdict

ROWS = 900


def dump(views):
    yield "CREATE TABLE public.voyages (id int PRIMARY KEY);"
    yield "CREATE TABLE public.bookings (id int PRIMARY KEY, voyage int, cargo text);"
    yield from (
        f"CREATE MATERIALIZED VIEW public.m{k} AS SELECT id, cargo FROM public.bookings WITH NO DATA;" for k in range(views)
    )
    yield "COPY public.voyages (id) FROM stdin;\n1\n\\.\nCOPY public.bookings (id, voyage, cargo) FROM stdin;"
    yield from (f"{k}\t1\t{'x' * 30_000}" for k in range(ROWS))
    yield "\\.\nALTER TABLE ONLY public.bookings ADD CONSTRAINT of_voyage FOREIGN KEY (voyage) REFERENCES public.voyages(id);"
    yield from (f"REFRESH MATERIALIZED VIEW public.m{k};" for k in range(views))


def imported(views):
    with cluster("[sites]\nA = 1\n") as (folder, sites):
        file = Path(folder).with_name("dump.sql")
        file.write_text("\n".join(dump(views)) + "\n")
        if (done := tidemark(folder, "import", file, "--dry-run")).returncode:
            not_staged(f"the dry run refused it: {done.stdout}{done.stderr}")
        if (done := tidemark(folder, "import", file)).returncode:
            done = tidemark(folder, "import", file)
        return done.returncode, attempt(connect(sites["A"]), "INSERT INTO bookings VALUES (-1, 7, 'orphan')"), done.stderr.strip()


if (control := imported(1))[:2] != (0, "23503"):
    not_staged(f"the control got {control}")
code, orphan, said = imported(3)
verdict((code, orphan) != (0, "23503"), f"the last run exits with {code}, and an orphan's INSERT gets {orphan}. {said}")
