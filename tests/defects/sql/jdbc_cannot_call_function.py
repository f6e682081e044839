"""JDBC's `prepareCall("{? = call book(?)}")` gets 42883 for a function that exists, and a variadic function answers with a NULL too many.

Class: wrong
Promise: docs/drivers.md: "stock drivers work"; docs/sql.md: the rows are PostgreSQL's, and what is not supported gets 0A000.
Cause: JDBC sends each OUT parameter as a NULL of type void, and PostgreSQL leaves those out of a call. crates/sql/src/compile/from.rs and call.rs
look for a function with them in.
Right outcome: the answer of the control, which has no such parameter. This sends the messages that pgjdbc 42.5.5 does, where it first showed.
"""

from defaults import cluster, not_staged, verdict
from psycopg import connect

VOID, VARCHAR = 2278, 1043
with cluster("[sites]\nA = 1\n") as (folder, sites):
    a, wrong = connect(sites["A"]["dsn"], autocommit=True), []
    a.execute("CREATE FUNCTION book(customer text) RETURNS text LANGUAGE sql AS 'SELECT customer'")

    def answer(call, values, types):
        result = a.pgconn.exec_params(f"select * from {call} as result".encode(), values, types)
        return result.get_value(0, 0) if result.ntuples else result.error_field(ord("C"))

    for function in ("book", "json_build_array"):
        if b"acme" not in (control := answer(f"{function}($1)", [b"acme"], [VARCHAR])):
            not_staged(f"the control gave {control}")
        if (found := answer(f"{function}($1, $2)", [None, b"acme"], [VOID, VARCHAR])) != control:
            wrong.append(f"{function}: {found.decode()}, not {control.decode()}")
verdict(bool(wrong), "; ".join(wrong) or "the calls were answered")
