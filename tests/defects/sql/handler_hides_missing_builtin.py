"""An audit trigger that calls `inet_client_addr()` and has a handler for `OTHERS` writes no audit row, and nobody gets an error.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15 ... Whatever is not
supported gets SQLSTATE `0A000` and a hint." docs/triggers.md: `WHEN OTHERS` lets `0A000` through, since otherwise a handler
could give a wrong result.
Cause: crates/value/src/builtin/mod.rs, is_known_to_be_missing, is a list made by hand, and lacks many of PostgreSQL's
functions: among them inet_client_addr, inet_client_port, inet_server_addr, current_query, hashtext, hashtextextended,
regexp_instr and factorial. Those get 42883, as a misspelt name does, and a handler takes that for a verdict on the data.
Right outcome: each insert either writes its audit row, as in PostgreSQL, or fails with 0A000.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TRIGGER = """CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO history VALUES (NEW.id, {}::text);
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN
    RETURN NULL;
END $$"""


def outcome(a, booking, call):
    if isinstance(refusal := attempt(a, TRIGGER.format(call)), str):
        return refusal
    if isinstance(refusal := attempt(a, f"INSERT INTO bookings VALUES ({booking})"), str):
        return refusal
    return "audited" if sql(a, f"SELECT FROM history WHERE booking = {booking}") else "booked with no audit row"


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE bookings (id integer PRIMARY KEY); CREATE TABLE history (booking integer PRIMARY KEY, note text)")
    sql(a, TRIGGER.format("NULL") + "; CREATE TRIGGER audit AFTER INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION audit()")
    calls = ["now()", "txid_current()", "inet_client_addr()", "current_query()", "hashtext('a')", "regexp_instr('abc', 'c')"]
    seen = {call: outcome(a, booking, call) for booking, call in enumerate(calls)}
if seen["now()"] != "audited" or seen["txid_current()"] not in ("audited", "0A000"):
    not_staged(f"the controls gave {seen}")
verdict(not set(seen.values()) <= {"audited", "0A000"}, "; ".join(f"{call}: {what}" for call, what in seen.items()))
