"""`tidemark each "INSERT ..."` runs a function that writes for the rows of other sites too, and commits those writes, so stock is taken twice.

Class: wrong
Promise: docs/scope.md: "runs one INSERT, UPDATE or DELETE at every site, on that site's rows, and on each group's rows once"; P92.
Cause: `is_name_in_share` in crates/sql/src/run/reach.rs. Unless the new row's owner is a source table's bare owner column, each site computes every new row in
full, and only then drops those of another share. What the dropped rows' functions wrote stays.
Right outcome: one call takes effect for each row that is inserted, or the statement is refused.

No fault is needed. The control takes the owner straight from a table.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[groups]\nPOOL = ["A", "B"]\n[home_copies.orders]\nA = ["B"]\n'
CONTROL = "SELECT port, take() FROM ports"
CASES = [
    "VALUES ('A', take()), ('B', take())",
    "SELECT port, take() FROM unnest(ARRAY['A', 'B']) port",
    "SELECT port, take() FROM orders",
]

with cluster(CLUSTER) as (folder, sites):
    at = {name: connect(site, options="-c tidemark.max_lag=0") for name, site in sites.items()}
    sql(
        at["A"],
        """CREATE TABLE ports (port text PRIMARY KEY) WITH (tidemark.owner_column = port); CREATE TABLE orders (id integer PRIMARY KEY, port text);
        CREATE TABLE stock (owner text PRIMARY KEY, taken integer) WITH (tidemark.owner_column = owner); CREATE TABLE leases (port text, box integer, PRIMARY KEY (port, box));
        CREATE FUNCTION take() RETURNS integer LANGUAGE sql AS $$ UPDATE stock SET taken = taken + 1 WHERE owner = 'POOL' RETURNING taken $$""",
    )
    sql(at["A"], "INSERT INTO stock VALUES ('POOL', 0); INSERT INTO orders VALUES (1, 'A'), (2, 'B')")
    for name in at:
        sql(at[name], f"INSERT INTO ports VALUES ('{name}')")

    def leased_and_taken(source):
        tidemark(folder, "each", "DELETE FROM leases").check_returncode()
        sql(at["A"], "UPDATE stock SET taken = 0 WHERE owner = 'POOL'")
        tidemark(folder, "each", f"INSERT INTO leases {source}")
        leased = sum(len(sql(at[name], f"SELECT box FROM leases WHERE port = '{name}'")) for name in at)
        return leased, sql(at["A"], "SELECT taken FROM stock WHERE owner = 'POOL'")[0][0]

    if (control := leased_and_taken(CONTROL)) not in [(2, 2), (0, 0)]:
        not_staged(f"the control gave {control}")
    found = [leased_and_taken(source) for source in CASES]
verdict(any(leased != taken for leased, taken in found), f"rows inserted and boxes taken: {found}; in the control {control}")
