#!/usr/bin/python3
"""A booking commits because another port's row "does not exist", when this site merely holds no copy of it.

P42: rows that are not held here get 55T03. They get it only if the plan happens to seek that owner. If the owner is named through a view,
a WITH, a UNION, IN (SELECT ...), an optional parameter, or a join that the planner turns round, the table is read for the owners held here, and
the condition then matches nothing. docs/sql.md says that some of these do not "narrow" a read, but not that the answer changes.
B is closed on the day of the call, so no sale may commit. Each must insert no row, or get 55T03 as the plain join does.
"""

from common import attempt, cluster, connect, not_staged, sql, verdict

CALL = "c.port = 'A' AND c.voyage = 7"
PLAIN = f"SELECT FROM calls c JOIN closures x ON x.port = c.dest AND x.day = c.day WHERE {CALL}"
CASES = {
    "a join with a view": PLAIN.replace("closures", "closed"),
    "a join that is turned round": "SELECT FROM calls c JOIN closures x ON x.port = c.dest WHERE c.voyage = 7 AND x.day = '2027-03-01'",
    "IN (SELECT ...)": f"SELECT FROM calls c WHERE {CALL} AND (dest, day) IN (SELECT port, day FROM closures)",
    "EXISTS on a view": f"SELECT FROM calls c WHERE {CALL} AND EXISTS (SELECT FROM closed x WHERE x.port = c.dest)",
    "ANY on a view": "SELECT FROM closed WHERE port = ANY ('{A,B}')",
    "WITH": "WITH x AS (SELECT * FROM closures) SELECT FROM x WHERE port = 'B'",
    "UNION ALL": "SELECT FROM (SELECT port FROM closures UNION ALL SELECT port FROM sold) x WHERE port = 'B'",
    "an optional parameter": "SELECT FROM closures WHERE 'B'::text IS NULL OR port = 'B'",
    "upper(), as for Django's iexact": "SELECT FROM closures WHERE upper(port) = upper('b')",
    "IS NOT DISTINCT FROM": "SELECT FROM closures WHERE port IS NOT DISTINCT FROM 'B'",
}

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[settings]\n# The scope is the default.\n", "--memory", "256") as (
    folder,
    sites,
):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(
        a,
        """CREATE TABLE closures (port text, day date, PRIMARY KEY (port, day));
              CREATE TABLE calls (port text, voyage int, leg int, dest text, day date, PRIMARY KEY (port, voyage, leg));
              CREATE TABLE sold (port text, id int, PRIMARY KEY (port, id));
              CREATE VIEW closed AS SELECT * FROM closures""",
    )
    sql(a, "INSERT INTO calls VALUES ('A', 7, 1, 'B', '2027-03-01')")
    sql(b, "INSERT INTO closures VALUES ('B', '2027-03-01')")
    # Every sale comes after the closure in the serial order.
    [(position,)] = sql(b, "SHOW tidemark.position")
    sql(a, f"SET tidemark.after = '{position}'")

    def sell(number, closure):
        return attempt(a, f"INSERT INTO sold SELECT 'A', {number} WHERE NOT EXISTS ({closure})")

    if sell(0, PLAIN) not in (0, "55T03"):
        not_staged("even the plain join sold")
    answers = {name: sell(number, query) for number, (name, query) in enumerate(CASES.items(), 1)}
    sold = [name for name, answer in answers.items() if answer == 1]
    verdict(bool(sold), f"{len(sold)} of {len(CASES)} forms sold a slot to a closed port: {sold}")
