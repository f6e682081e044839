"""An `import` of rows that has stopped at one cluster, and is run again at another, skips its `setval`s and reports success. The
sequence then gives out ids that the rows have.

Class: wrong
Promise: docs/moving.md: it "sets the sequences", and a rerun goes by "the rules for a load", which "sends nothing, and says
why, if ... it is another cluster, or the table has been made anew" (docs/loading.md).
Cause: `Import::once` (commands/import/mod.rs) takes a step as done by the progress file alone. Only a batch that may have been
loaded ties that file to a cluster, and here the first batch was refused.
Right outcome: the next value is 3, or the second run refuses and loads nothing.
The control has no earlier run.
"""

import tempfile

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

DUMP = (
    "COPY public.bookings (id, teu) FROM stdin;\n1\t1\n2\t%d\n\\.\nSELECT pg_catalog.setval('public.bookings_id_seq', 2, true);\n"
)

with tempfile.TemporaryDirectory() as tmp:

    def imported(teu):
        """Into a new cluster that the application's migration has prepared. The exit code, the ids, and the next one."""
        with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
            a = connect(sites["A"])
            sql(a, "CREATE TABLE bookings (id serial PRIMARY KEY, teu integer CHECK (teu > 0))")
            with open(f"{tmp}/rows.sql", "w") as file:
                file.write(DUMP % teu)
            code = tidemark(folder, "import", f"{tmp}/rows.sql").returncode
            return (
                code,
                [id for (id,) in sql(a, "SELECT id FROM bookings ORDER BY id")],
                sql(a, "SELECT nextval('bookings_id_seq')")[0][0],
            )

    control = imported(1)
    if control != (0, [1, 2], 3):
        not_staged(f"the control gave {control}")
    if not imported(-1)[0]:
        not_staged("the rehearsal took a row that breaks the CHECK")
    code, ids, next_id = imported(1)
verdict(
    bool(ids) and next_id <= max(ids),
    f"import exited with {code}; the table has the ids {ids}, and its sequence gives {next_id} next",
)
