"""After `SET row_security = off`, turning it on again leaves the session with the scope 'all' and `tidemark.max_lag = 0`.

Class: wrong
Promise: docs/scope.md: "A session takes its role's value at login, or else the cluster's."
Cause: `Settings::set` in crates/session/src/settings.rs sets both as if the client had.
Right outcome: the session is as if it had never turned it off.
"""

from defaults import cluster, connect, sql, verdict

OFF = "SET row_security = off"
# What is run, and what must leave the same settings.
CASES = [
    (f"{OFF}; RESET row_security", "SELECT 1"),
    (f"{OFF}; SET row_security = on", "SELECT 1"),
    (f"{OFF}; RESET ALL", "SELECT 1"),
    (f"{OFF}; RESET tidemark.scope; RESET tidemark.max_lag", OFF),
    (f"{OFF}; SET tidemark.scope = held; RESET row_security", "SET tidemark.scope = held"),
    (f"SET tidemark.max_lag = 0; {OFF}; RESET row_security", "SET tidemark.max_lag = 0"),
    ("SET row_security = false", "SET tidemark.scope = 'all'; SET tidemark.max_lag = 0"),
]

with cluster('[sites]\nA = 1\n[settings]\nscope = "own"\n') as (_, sites):

    def after(statements):
        session = connect(sites["A"])
        sql(session, statements)
        return [sql(session, f"SHOW tidemark.{name}") for name in ("scope", "max_lag")]

    wrong = [(run, after(run)) for run, like in CASES if after(run) != after(like)]
verdict(bool(wrong), f"these left other settings: {wrong}")
