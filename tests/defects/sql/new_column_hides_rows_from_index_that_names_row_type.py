"""A change to a table's columns is still accepted under an index that computes from that table's row type, if the index has
`ROW(t.*)` or its function has `%ROWTYPE` or `%TYPE`. Queries then miss the old rows, and a unique index takes them twice.

Class: wrong
Promise: docs/types.md, "A type that an index uses": "An index must go on finding the entries of old rows", so "a table's
`ADD COLUMN`" gets `0A000` while an index has "the table's whole row".
Cause: `require_row_unaffected` (crates/sql/src/ddl/indexed_types.rs) looks only in the changed table's own indexes, and only for
an expression of the row's type. `ROW(t.*)` is a `record` that is expanded anew at each compilation, and what a function's body
reads of a table's definition is not looked at, as `uses` does for a type.
Right outcome: the change is refused, or the row is found as before and its twin gets 23505.
The control makes no change.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

FUNCTION = "CREATE FUNCTION f@(integer) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ DECLARE {}; BEGIN {}; END $$"
WHOLE = FUNCTION.format("r public.t@%ROWTYPE", "r.n := $1; RETURN md5(r::text)")
HALF = FUNCTION.format("r public.rates@.n%TYPE", "r := $1; RETURN (r / 2)::text")
CASES = {
    "ROW(t.*)": ("SELECT 1", "(ROW(t@.*) IS NOT NULL)", "ALTER TABLE t@ ADD note text"),
    "%ROWTYPE": (WHOLE, "f@(n)", "ALTER TABLE t@ ADD note text"),
    "%TYPE": (HALF, "f@(n)", "ALTER TABLE rates@ ALTER n TYPE numeric"),
}


def is_broken(number, function, key, change):
    def run(text, how=sql):
        return how(a, text.replace("@", str(number)))

    run("CREATE TABLE t@ (id integer PRIMARY KEY, n integer); CREATE TABLE rates@ (id integer PRIMARY KEY, n integer)")
    run(f"{function}; CREATE UNIQUE INDEX ON t@ ({key}); INSERT INTO t@ VALUES (1, 1)")
    if run(change, attempt) == "0A000":
        return None
    ((value,),) = run(f"SELECT ({key})::text FROM t@ WHERE id = 1")
    found, twin = run(f"SELECT id FROM t@ WHERE {key} = '{value}'"), run("INSERT INTO t@ VALUES (2, 1)", attempt)
    return None if (found, twin) == ([(1,)], "23505") else f"the query gave {found}, and the twin's INSERT {twin}"


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    a = connect(sites["A"])
    if any(control := [is_broken(10 + at, *case[:2], "SELECT 1") for at, case in enumerate(CASES.values())]):
        not_staged(f"the control gave {control}")
    seen = {name: it for at, (name, case) in enumerate(CASES.items()) if (it := is_broken(at, *case))}
verdict(bool(seen), seen or "every row is found once")
