"""Under `tidemark.counters`, a block commits although the true number fails its test, if the comparison is inside a function, or is of a
window's sum, or of the rows of a function in a select list.

The block is told that at least 40 are free, and takes 3. Another booking leaves 10 meanwhile. The COMMIT succeeds, and 7 are left.

Class: wrong
Promise: docs/counters.md: "These stay exact [...] In a query or a `RETURNING`, every condition and comparison, with the functions and
subqueries that it calls."
Cause: in crates/sql/src/compile/planner/trim.rs, `Trimmer::note` gives the arguments of an `Expr::Call` the purpose of its result,
although its body may compare them. A window's argument and a function that is expanded in a select list do not get the purpose of their
output. The conditions of PL/pgSQL's IF do not run as tests, also where they hold the subquery themselves.
Right outcome: each COMMIT gets `40001`, as the control's does.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

ROW = "port = 'A' AND voyage = {0}"
TESTS = {
    "control": f"SELECT free >= 40 FROM sailings WHERE {ROW}",
    "window": f"SELECT sum(free) OVER () >= 40 FROM sailings WHERE {ROW}",
    "select list": "SELECT true FROM (SELECT frees({0}) AS free) it WHERE free >= 40",
    "argument": f"SELECT is_enough(free, 40) FROM sailings WHERE {ROW}",
    "IF": "SELECT has_room({0}, 40)",
}
SCHEMA = """
CREATE TABLE sailings (port text, voyage int, free int CHECK (free >= 0), PRIMARY KEY (port, voyage));
INSERT INTO sailings SELECT 'A', n, 50 FROM generate_series(0, 9) n;
CREATE FUNCTION frees(v int) RETURNS SETOF int STABLE LANGUAGE sql AS $$ SELECT free FROM sailings WHERE port = 'A' AND voyage = v $$;
CREATE FUNCTION is_enough(free int, wanted int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT free >= wanted';
CREATE FUNCTION has_room(v int, wanted int) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT free FROM sailings WHERE port = 'A' AND voyage = v) >= wanted THEN RETURN true; END IF;
    RETURN false;
END $$"""


def sell(voyage, test):
    """What is left at the end."""
    row = ROW.format(voyage)
    sql(block, "BEGIN")
    if (answer := sql(block, test.format(voyage))) != [(True,)]:
        not_staged(f"{test} gave {answer}")
    sql(block, f"UPDATE sailings SET free = free - 3 WHERE {row}")
    sql(rival, f"UPDATE sailings SET free = free - 40 WHERE {row}")
    attempt(block, "COMMIT")
    return sql(rival, f"UPDATE sailings SET free = free WHERE {row} RETURNING free")[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    block, rival = connect(sites["A"]), connect(sites["A"])
    sql(rival, SCHEMA)
    sql(block, "SET tidemark.counters = 'sailings.free'")
    left = {name: sell(voyage, test) for voyage, (name, test) in enumerate(TESTS.items())}
    if left["control"] != 10:
        not_staged(f"the control left {left['control']}")
    verdict(set(left.values()) != {10}, f"10 were free at each COMMIT, so no test held, and these are left: {left}")
