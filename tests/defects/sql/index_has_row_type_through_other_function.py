"""A table's columns can change under an index that has that table's row only as a function's argument or result, or by a cast.
Queries then miss the old rows, a unique index takes them twice, or every write fails.

Class: wrong
Promise: docs/types.md, "A type that an index uses": "An index must go on finding the entries of old rows."
Cause: `require_declarations_unaffected` (crates/sql/src/ddl/indexed_types.rs) looks only for the table's name in a function's body.
Right outcome: the change is refused, or the row is found as before and its twin gets 23505.
The control changes a table that the index does not use, which must succeed.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE t@ (id integer PRIMARY KEY, n integer, more integer);
CREATE TABLE rates@ (id integer PRIMARY KEY, rate integer, fee integer);
CREATE TABLE others@ (id integer PRIMARY KEY);
CREATE FUNCTION made@(n integer, OUT r rates@) IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN r := ROW(n, 2, 3); END $$;
CREATE FUNCTION own@(n integer, OUT r t@) IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN r.id := n; r.n := n; END $$;
CREATE FUNCTION whole@(n integer, r rates@ DEFAULT '(1,2,3)') RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT r IS NOT NULL';
INSERT INTO t@ VALUES (1, 1)"""
ADD = "ALTER TABLE rates@ ADD note text"
CASES = {
    "from one function to another": ("whole@(n, made@(n))", ADD),
    "a result": ("(made@(n) IS NOT NULL)", ADD),
    "a default": ("whole@(n)", ADD),
    "a cast": ("(ROW(n, 2, 3)::rates@ IS NOT NULL)", ADD),
    "a dropped column of its own table": ("(own@(n) IS NOT NULL)", "ALTER TABLE t@ DROP more"),
}


def outcome(number, key, change):
    def run(text, how=sql):
        return how(a, text.replace("@", str(number)))

    run(SCHEMA)
    run(f"CREATE UNIQUE INDEX ON t@ ({key})")
    if run(change, attempt) == "0A000":
        return "refused"
    twin = run("INSERT INTO t@ VALUES (2, 1)", attempt)
    return "kept" if twin == "23505" else f"the twin's INSERT gave {twin}"


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    a = connect(sites["A"])
    control = {outcome(10 + at, key, "ALTER TABLE others@ ADD note text") for at, (key, _) in enumerate(CASES.values())}
    if control != {"kept"}:
        not_staged(f"the control gave {control}")
    seen = {name: outcome(at, *case) for at, (name, case) in enumerate(CASES.items())}
verdict(not {*seen.values()} <= {"kept", "refused"}, seen)
