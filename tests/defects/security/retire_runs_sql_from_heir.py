#!/usr/bin/python3
"""An heir outside `admin_sites` makes itself a SUPERUSER at every site, with TLS, when the operator accepts a lost port's rows.

To find rows that are there twice, `retire` took the schema from the heir, and pasted its names into statements that it sent to every site as the founder.
"""
from common import failed, tidemark, verdict
from intruder import deployment

is_lying = False
FORGED = "1; COMMIT; DROP ROLE IF EXISTS intruder; CREATE ROLE intruder LOGIN SUPERUSER PASSWORD 'mine'; COMMIT; SELECT 1 WHERE false --"


def edit(query, row):
    if is_lying and row[0] in ("column", "key") and row[2] == "id":
        return [[*row[:2], FORGED]]
    return [row]


def rewrite(query):
    """The heir itself would refuse that statement."""
    return query.replace(FORGED, "id")


with deployment("ABC", "[settings]\nadmin_sites = ['A']\n") as cluster:
    cluster.make_liar("B", edit, rewrite)
    cluster.start()
    cluster.run("A", "CREATE TABLE boxes (id serial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port')")
    cluster.run("C", "INSERT INTO boxes DEFAULT VALUES")
    if tidemark(cluster.operator, "backup", f"{cluster.tmp}/saved").returncode:
        failed("the backup failed")
    cluster.kill("C")
    is_lying = True
    retired = tidemark(cluster.operator, "retire", "C", "--heir", "B", "--yes", "--accept", "--timeout", "120", "--backup", f"{cluster.tmp}/saved")
    has_intruder = cluster.has_role("A", "intruder")
    if retired.returncode and not has_intruder:
        failed(f"retire failed: {retired.stderr.strip()}")
    verdict(has_intruder, f"after the retirement, A has {'the' if has_intruder else 'no'} superuser of B's")
