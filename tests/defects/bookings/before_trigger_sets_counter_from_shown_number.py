"""Under `tidemark.counters`, a number that is written back through a BEFORE trigger's `NEW.free := ...` is stored outright, so other
bookings' updates are lost.

Class: wrong
Promise: docs/counters.md: "Once a statement that returns rows has read the number, each assignment to it is a difference", and
docs/guarantees.md: "no slot is sold twice, and no update is lost". The same write by an AFTER trigger or a definer function gets `40001`.
Cause: crates/sql/src/run/write.rs adds the row's offset only to the statement's own assignments (`assign_counters`). What `before_row` then
puts in a counter that has an offset gets neither the offset nor a conflict.
Right outcome: 46 are left, or the block gets `40001`.
In the control the statement assigns the number itself.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE sailings (voyage int PRIMARY KEY, free int CHECK (free >= 0), new_free int);
CREATE FUNCTION take_over() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.free := NEW.new_free; NEW.new_free := NULL; RETURN NEW; END $$;
CREATE TRIGGER take_over BEFORE UPDATE OF new_free ON sailings FOR EACH ROW EXECUTE FUNCTION take_over();
INSERT INTO sailings VALUES (1, 50), (2, 50), (3, 50)
"""
STAMP = """
DROP TRIGGER take_over ON sailings;
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.new_free := 0; RETURN NEW; END $$;
CREATE TRIGGER stamp BEFORE UPDATE ON sailings FOR EACH ROW EXECUTE FUNCTION stamp()
"""


def book(voyage, column, sold=3):
    [(shown,)] = sql(desk, f"BEGIN; SELECT free FROM sailings WHERE voyage = {voyage}")
    sql(other, f"UPDATE sailings SET free = free - {sold} WHERE voyage = {voyage}")
    sql(desk, f"UPDATE sailings SET {column} = {shown - 1} WHERE voyage = {voyage}")
    end = attempt(desk, "COMMIT")
    return end if isinstance(end, str) else sql(desk, f"SELECT free FROM sailings WHERE voyage = {voyage}")[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    other = connect(sites["A"])
    sql(other, SCHEMA)
    desk = connect(sites["A"], options="-c tidemark.counters=sailings.free")
    control, left = book(1, "free"), book(2, "new_free")
    # The trigger assigns what happens to be the true number.
    alike = book(3, "new_free", 1)
    sql(other, STAMP)
    stamped = book(1, "free")
if control != 46:
    not_staged(f"the control got {control}")
verdict(
    left not in (46, "40001") or alike not in (48, "40001") or stamped != 42,
    f"of 50 slots 4 sold leave {left}, and 2 sold {alike}; beside a trigger on another column, 4 of 46 leave {stamped}",
)
