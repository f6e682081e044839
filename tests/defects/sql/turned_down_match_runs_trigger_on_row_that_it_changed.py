"""If a BEFORE trigger changes its own row and turns the UPDATE down, `UPDATE ... FROM` runs it again for the row's next match, and so
applies its change twice. PostgreSQL 15 gives `27000`, and d35c3701 applies it once.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Cause: `joined_write` (crates/sql/src/run/joined_write.rs) forgets a key whenever `write_at_once` is false, though the trigger has
written that row.
Right outcome: `27000` and no effect. In the control the row has one match, and the change is made once.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, boxes int); INSERT INTO stock VALUES (1, 0), (2, 0);
CREATE FUNCTION divert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF pg_trigger_depth() > 1 THEN RETURN NEW; END IF;
    UPDATE stock SET boxes = boxes + 100 WHERE id = OLD.id;
    RETURN NULL;
END $$;
CREATE TRIGGER divert BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION divert()"""


def update(row, matches):
    answer = attempt(client, f"UPDATE stock SET boxes = n FROM generate_series(1, {matches}) n WHERE id = {row}")
    return answer, sql(client, f"SELECT boxes FROM stock WHERE id = {row}")[0][0]


with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(client := connect(sites["A"]), SCHEMA)
    control, seen = update(1, 1), update(2, 2)
if control != (0, 100):
    not_staged(f"the control gave {control}")
verdict(seen != ("27000", 0), f"the answer and the row were {seen}, and in the control {control}")
