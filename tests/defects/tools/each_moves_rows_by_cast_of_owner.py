"""`tidemark each` applies one UPDATE twice to a row that it moves to a group by a cast of the owner column.

Class: wrong (the fix of each_updates_moved_row_twice is incomplete)
Promise: docs/scope.md: it may not "set the owner column", and gets 0A000 with no effect.
Cause: `keeps_owners` (crates/sql/src/run/parts.rs:50) looks through `Expr::Fit`, which cuts SGSIN to its country, SG.
Right outcome: every price is 110, or 0A000. The control writes left(port, 2).
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nSGJUR = 1\nSGSIN = 1\n[links]\nSGSIN = { SGJUR = 2 }\n[groups]\nSG = ["SGJUR", "SGSIN"]\n'


def prices_after(owner):
    sql(sgsin, "DELETE FROM slots WHERE port IN ('SG', 'SGSIN'); INSERT INTO slots VALUES ('SGSIN', 1, 100)")
    tidemark(folder, "each", f"UPDATE slots SET port = {owner}, price = price + 10 WHERE price > 0")
    return sql(sgsin, "SET LOCAL tidemark.max_lag = 0; SELECT port, price FROM slots WHERE port IN ('SG', 'SGSIN')")[0]


with cluster(TOML) as (folder, sites):
    sgsin = connect(sites["SGSIN"])
    sql(sgsin, "CREATE TABLE slots (port text, id int, price int, PRIMARY KEY (port, id))")
    # These rows do not match. They only make SGJUR's part the slower.
    sql(connect(sites["SGJUR"]), "INSERT INTO slots SELECT 'SGJUR', n, 0 FROM generate_series(2, 60000) n")
    if (control := prices_after("left(port, 2)")) != ("SGSIN", 100):
        not_staged(f"the control gave {control}")
    found = {prices_after("port::varchar(2)") for _ in range(10)}
verdict(bool(found - {("SGSIN", 100), ("SG", 110)}), f"a price of 100, raised once by 10, became {found}")
