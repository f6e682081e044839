"""A role that may read only a view has its condition's function called on rows that the view hides.

Class: wrong (a regression of 9316fcbc)
Promise: docs/plans.md: "no error or function can show its reader a row that it hides".
Cause: crates/sql/src/compile/reach/mod.rs:30 takes `self.outlines` before it derives. So witness.rs:75 reads an empty `waived`, and `Permitted` holds for every role.
Right outcome: the function sees only the view's row (20), or the query gets 55T03. The control holds every port's closures, so needs no witness.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 2, C = 2 }\nB = { C = 2 }\n[copies.closures]\nB = ["A"]\n'


def seen(toml):
    with cluster(toml) as (_, sites):
        a = connect(sites["A"])
        sql(a, "CREATE TABLE calls (port text, id int, destination text, teu int, PRIMARY KEY (port, id))")
        sql(a, "CREATE TABLE closures (port text, berth int, PRIMARY KEY (port, berth))")
        sql(connect(sites["B"]), "INSERT INTO closures VALUES ('B', 1)")
        sql(a, "INSERT INTO calls VALUES ('A', 1, 'B', 20), ('A', 2, 'C', 5), ('A', 3, 'A', 7)")
        sql(a, "CREATE VIEW affected AS SELECT c.*, x.berth FROM calls c JOIN closures x ON x.port = c.destination")
        sql(
            a,
            "CREATE FUNCTION is_large(t int) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', t; RETURN t > 10; END $$",
        )
        sql(a, "CREATE ROLE agent LOGIN PASSWORD 'movers-pw-2'; GRANT SELECT ON affected TO agent")
        sql(a, "GRANT EXECUTE ON FUNCTION is_large(int) TO agent")
        agent = connect(sites["A"], user="agent", password="movers-pw-2")
        if (direct := attempt(agent, "SELECT * FROM calls WHERE port = 'A'")) != "42501":
            not_staged(f"the role reads the table: {direct}")
        answer = attempt(agent, "SELECT berth FROM affected WHERE port = 'A' AND is_large(teu)")
        return answer, {int(it.split()[1]) for it in agent.notices}


if (control := seen(TOML + 'C = ["A"]\n'))[1] - {20}:
    not_staged(f"the control gave {control}")
answer, values = seen(TOML)
verdict(bool(values - {20}), f"the answer is {answer}, and the role was told of teu {values}")
