"""A booking for port A that is sent from B gets `55T03` if it first reads two partners' plans, although A holds both.

Class: promise
Promise: docs/forwarding.md: "An application can connect to its nearest port and write any one owner's rows", and "Nothing
changes in the SQL". It asks only that the owner hold all that is read.
Cause: `Transaction::follow` in crates/session/src/transaction/route.rs. B lacks C's plan, and so guesses that the call belongs at C.
C lacks B's plan, and sends it back. Neither run gets as far as the write, so A, which holds both, is never tried.
Right outcome: the call books at A.
The controls are the same call at A, and one from B that reads only C's plan.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 20, C = 20 }, B = { C = 20 } }
copies.plans = { A = ["C"], B = ["A"], C = ["A"] }
accepts_writes = { "*" = ["*"] }
"""
SCHEMA = """
CREATE TABLE plans (port text, k int, PRIMARY KEY (port, k));
CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id));
CREATE FUNCTION book(seller text, id int, route text[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE stop text;
BEGIN
  FOREACH stop IN ARRAY route LOOP
    IF NOT EXISTS (SELECT 1 FROM plans WHERE port = stop AND k = 1) THEN RETURN 'closed'; END IF;
  END LOOP;
  INSERT INTO bookings VALUES (seller, id);
  RETURN 'booked';
END $$
"""

with cluster(TOML) as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    for port in "ABC":
        sql(connect(sites[port]), f"INSERT INTO plans VALUES ('{port}', 1)")
    controls = [
        attempt(connect(sites["A"]), "SELECT book('A', 1, '{C,B}')"),
        attempt(connect(sites["B"]), "SELECT book('A', 2, '{C}')"),
    ]
    if controls != [[("booked",)]] * 2:
        not_staged(f"the controls gave {controls}")
    seen = attempt(connect(sites["B"]), "SELECT book('A', 3, '{C,B}')")
    verdict(seen != [("booked",)], f"from B, a booking for A by way of C and B gave {seen}; the same at A was booked")
