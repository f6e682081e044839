"""After a `setval` earlier in the transaction, an exception handler takes back the values that its block drew, so they are given
again.

A function draws a number, tries an insert, and on a failure files the number elsewhere. Called three times after a `setval`,
it gives one number three times. If all that is sent in one piece, another session gets the same number afterwards. RESTART and
CREATE SEQUENCE do as `setval` does.

Class: wrong
Promise: docs/sequences.md: "No value is given twice, whatever fails". docs/triggers.md: exception handlers "mean what they do
in PostgreSQL 15".
Cause: after a `setval` the transaction draws from a counter in its own writes (`next_value`, crates/sql/src/drawing.rs).
`Machine::attempt` (crates/sql/src/run/attempt.rs) undoes those writes, and refuses only if the `setval` was inside its block.
Its hint even says "Call setval outside the block that has the handler". ROLLBACK TO moves the counter on again
(`SetCounters::advance`), but a handler does not.
Right outcome: all the numbers differ, as in the control, or the call is refused with `0A000`.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE SEQUENCE tickets;
CREATE TABLE loaded (ticket bigint PRIMARY KEY, teu int CHECK (teu > 0));
CREATE TABLE rejected (n serial PRIMARY KEY, ticket bigint);
CREATE FUNCTION load(teu int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE ticket bigint; BEGIN
    BEGIN
        ticket := nextval('tickets');
        INSERT INTO loaded VALUES (ticket, teu);
    EXCEPTION WHEN check_violation THEN
        INSERT INTO rejected (ticket) VALUES (ticket);
    END;
    RETURN ticket;
END $$;
"""


def tickets(start, is_in_one_transaction):
    """Those of three bad rows, and then that of another session's good one."""
    sql(loader, "BEGIN")
    sql(loader, f"SELECT setval('tickets', {start})")
    is_in_one_transaction or (sql(loader, "COMMIT"), sql(loader, "BEGIN"))
    answers = [attempt(loader, "SELECT load(0)") for _ in range(3)]
    has_committed = attempt(loader, "COMMIT") == -1 and not any(isinstance(it, str) for it in answers)
    return [it[0][0] for it in answers if has_committed] + [sql(other, "SELECT load(1)")[0][0]]


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    loader, other = connect(sites["A"]), connect(sites["A"])
    sql(loader, SCHEMA)
    control = tickets(100, False)
    if len(set(control)) != 4:
        not_staged(f"with the setval committed first, the tickets were {control}")
    seen = tickets(1000, True)
    piece = attempt(loader, "SELECT setval('tickets', 2000); SELECT load(0)")
    piece = ([] if isinstance(piece, str) else [piece[0][0]]) + [sql(other, "SELECT load(1)")[0][0]]
    is_broken = any(len(set(given)) < len(given) for given in (seen, piece))
    verdict(
        is_broken,
        f"committed calls were given {seen}, and in one piece and then at another session {piece}; with the setval committed first, {control}",
    )
