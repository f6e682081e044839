"""A few passwords that mix right-to-left letters with certain rare characters are accepted, and then let no libpq client in.

Class: promise (very minor)
Promise: crates/sql/src/role/saslprep.rs, "Prepares a password as libpq does".
Cause: saslprep.rs:27 uses `stringprep::tables::bidi_l`, which seems to follow today's Unicode. libpq has RFC 3454's table, from Unicode 3.2.
Right outcome: each logs in, as the control does.
"""

import psycopg2
from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE ROLE desk LOGIN")

    def logs_in(letter):
        password = f"\u05d0{letter}\u00a0\u05d0"
        sql(a, f"ALTER ROLE desk PASSWORD '{password}'")
        try:
            return bool(connect(sites["A"], user="desk", password=password))
        except psycopg2.OperationalError:
            return False

    if not logs_in("a") or not logs_in("1"):
        not_staged("the control cannot log in")
    refused = [ascii(letter) for letter in "\u2800\u17b4\u0cbf\u2132" if not logs_in(letter)]
verdict(bool(refused), f"refused with {refused}")
