"""`tidemark each` takes a DELETE whose cascade fires a trigger that writes, and that reads all owners' rows of the table. One
site's part then makes the other's fail, and half is deleted.

Class: promise
Promise: docs/scope.md: "a statement gets `0A000` at every site, with no effect, if it breaks one of two rules". It may not
"call a function that writes", or "read a table that it writes, or that a foreign key's action writes, except by a join on the
owner column outside any function".
Cause: `require_independent` (crates/sql/src/run/parts.rs) looks at `plan.routines`, and the triggers of a cascade's table are
in a plan of their own (`is_for_triggers`, engine.rs).
Right outcome: 0A000 at every site, and no row is deleted.
The control deletes from the trigger's own table, and is refused.
"""

from _continuous import said
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

SCHEMA = """CREATE TABLE voyages (port text, id integer, PRIMARY KEY (port, id));
CREATE TABLE calls (port text, id integer, PRIMARY KEY (port, id), FOREIGN KEY (port, id) REFERENCES voyages ON DELETE CASCADE);
CREATE TABLE history (port text, calls_left bigint, PRIMARY KEY (port, calls_left));
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO history SELECT OLD.port, count(*) FROM calls;
  IF NOT EXISTS (SELECT FROM calls) THEN RAISE 'the last call must stay'; END IF;
  RETURN OLD;
END $$;
CREATE TRIGGER note AFTER DELETE ON calls FOR EACH ROW EXECUTE FUNCTION note()"""

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.calls]\nA = ["B"]\nB = ["A"]\n', "--memory", "256") as (
    folder,
    sites,
):
    at = {port: connect(sites[port]) for port in "AB"}
    sql(at["A"], SCHEMA)
    for port, site in at.items():
        sql(site, f"INSERT INTO voyages VALUES ('{port}', 1); INSERT INTO calls VALUES ('{port}', 1)")

    def left():
        return sql(at["A"], "SET tidemark.max_lag = 0; SELECT port FROM calls ORDER BY port")

    control = tidemark(folder, "each", "DELETE FROM calls")
    if "0A000" not in said(control) or len(left()) != 2:
        not_staged(f"the control said: {said(control)}")
    done = tidemark(folder, "each", "DELETE FROM voyages")
    verdict(len(left()) != 2, f"the calls left are {left()}; each said: {said(done)}")
