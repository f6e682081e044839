"""With two ports, a cast in a condition on a view fails on a row that the view hides, and the error shows its value to a role without rights to it.

The view joins on an owner that other rows name (`p.port = c.destination`). To settle the scope, a query on `c` runs first. It is given
the reader's conditions too, but not the join that hides the row. With one port no such query runs, and the statement is answered.

Class: security
Promise: docs/plans.md: "A view that filters or joins lets in only comparisons ... Other conditions are tested on its result, so no
error or function can show its reader a row that it hides."
Cause: crates/sql/src/compile/reach/witness.rs, `choose_witnesses` takes terms from outside a view through its columns' definitions.
Nothing in compile/reach knows of `hides_rows`. crates/sql/src/run/reach.rs, `sift` hands that query's error to the client.
Right outcome: the one visible row, as with one port.
"""

import psycopg2
from _hidden import reader_of_view
from defaults import cluster, connect, not_staged, sql, verdict


def answer(toml):
    with cluster(toml) as (folder, sites):
        guest = reader_of_view(sites["A"])
        return [outcome(it) for it in (guest, connect(sites["A"]))]


def outcome(reader):
    try:
        return sql(reader, "SELECT id FROM shown WHERE ref::integer = 17")
    except psycopg2.Error as error:
        return str(error).splitlines()[0]


if (control := answer("[sites]\nA = 1\n")) != [[(1,)]] * 2:
    not_staged(f"with one port: {control}")
# Without a copy the role would be refused, whatever the rows say.
seen = answer('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[report_copies.published]\nB = ["A"]\n')
verdict(seen != control, f"with two ports, the role and an administrator got {seen}")
