"""In a statement with a writing WITH, an UPDATE or DELETE silently skips a row that another part's trigger or function has
changed, and the rest commits.

Class: loss. The client is told that the booking and its debit have committed, and the debit is gone.
Promise: docs/sql.md, "If a function changes a row that the calling UPDATE or DELETE has yet to change, the statement fails
with `27000`."
Cause: `write.skips_written` (crates/sql/src/compile/mod.rs) goes by whether that one part calls a function. `row_by_row`
(run/write.rs) and `joined_write` then skip each key in the statement's snapshot, and so take a write by a trigger or a
function for one by another part.
Right outcome: PostgreSQL 15 gives `27000`, and nothing changes. Applying both changes would lose nothing either.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

BOOK = "WITH debit AS (UPDATE accounts SET balance = balance - 30 WHERE id = %d) INSERT INTO bookings VALUES (%d)"


def book(account):
    answer = attempt(connection, BOOK % (account, account))
    booked = sql(connection, f"SELECT count(*) FROM bookings WHERE account = {account}")[0][0]
    return answer, booked, sql(connection, f"SELECT balance FROM accounts WHERE id = {account}")[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(
        connection,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, bookings int); INSERT INTO accounts VALUES (1, 100, 0), (2, 100, 0)",
    )
    sql(connection, "CREATE TABLE bookings (account int)")
    control = book(1)
    if control != (1, 1, 70):
        not_staged(f"without the trigger: {control}")
    sql(
        connection,
        """CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN UPDATE accounts SET bookings = bookings + 1 WHERE id = NEW.account; RETURN NEW; END $$""",
    )
    sql(connection, "CREATE TRIGGER tally BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION tally()")
    answer, booked, balance = book(2)
    verdict(
        balance != 100 - 30 * booked,
        f"the statement gave {answer}, there are {booked} bookings of 30, and the balance of 100 is now {balance}",
    )
