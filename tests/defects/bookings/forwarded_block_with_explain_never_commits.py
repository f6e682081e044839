"""With no rival, a forwarded block that has an EXPLAIN gets `40001` on every try, so its client retries for ever.

Class: promise
Promise: docs/forwarding.md: "Nothing changes in the SQL." docs/errors.md: `40001` means that an answer "no longer holds".
Cause: the owner runs the block's statements again, and its plan names other sites than the sender's did.
Right outcome: the block commits, as it does at the owner.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA.B = 2\n[accepts_writes]\nA = ["B"]\n'


def outcome(site, id):
    connection, insert = connect(site), f"INSERT INTO rates VALUES ({id})"
    sql(connection, "SET tidemark.max_lag = 0")
    codes = [attempt(connection, text) for text in ("BEGIN", f"EXPLAIN {insert}", insert, "COMMIT")]
    return next((code for code in codes if isinstance(code, str)), "committed")


with cluster(TOML) as (_, sites):
    sql(connect(sites["A"]), "CREATE TABLE rates (id int PRIMARY KEY)")
    if (control := outcome(sites["A"], 0)) != "committed":
        not_staged(f"at the owner: {control}")
    tries = [outcome(sites["B"], id) for id in (1, 2, 3)]
verdict(tries != ["committed"] * 3, f"three forwarded blocks: {tries}")
