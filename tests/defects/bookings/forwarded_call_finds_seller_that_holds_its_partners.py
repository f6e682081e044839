"""A call that reads other ports' rows before it writes must reach the seller, whichever of those ports accept writes.

Correct: each booking is made, also by way of three partners, and in a block. One for the client's own port, which lacks a plan, gets `55T03`.
"""

from defaults import attempt, cluster, connect, sql, verdict

TOML = """
sites = { A = 1, B = 1, C = 1, D = 1, E = 1 }
links = { A = { B = 4, C = 4, D = 4, E = 4 }, B = { C = 4, D = 4, E = 4 }, C = { D = 4, E = 4 }, D = { E = 4 } }
copies.plans = { B = ["A"], C = ["A"], D = ["A"], E = ["A"] }
accepts_writes = { A = ["B"], C = ["B"], D = ["B"] }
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
ROUTES = ["{E}", "{C,D}", "{C,D,E,B}", "{B,E,C}"]

with cluster(TOML) as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    for port in "BCDE":
        sql(connect(sites[port]), f"INSERT INTO plans VALUES ('{port}', 1)")
    b = connect(sites["B"])
    seen = [attempt(b, f"SELECT book('A', {id}, '{route}')") for id, route in enumerate(ROUTES)]
    sql(b, "BEGIN")
    seen.append(attempt(b, "SELECT book('A', 9, '{C,D}')"))
    attempt(b, "COMMIT")
    own = attempt(b, "SELECT book('B', 1, '{C,E}')")
    [(count,)] = sql(connect(sites["A"]), "SELECT count(*) FROM bookings WHERE port = 'A'")
    verdict(
        seen != [[("booked",)]] * 5 or count != 5 or "55T03" not in str(own),
        f"{seen} made {count} rows, and its own booking gave {own}",
    )
