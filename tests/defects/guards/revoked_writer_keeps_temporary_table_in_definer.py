"""A role that has lost `tidemark_writer` keeps its temporary tables, and a definer function uses them. So it books past its
credit limit, and reads a salary that was written after the REVOKE.

Class: security. All that the role has left is EXECUTE on `book`, as the manual's till has.
Promise: docs/roles.md: "REVOKE and DROP ROLE hold on connections that are already open too", and "after a REVOKE, a role can
read nothing that was written later".
Cause: `is_for_administrators` (crates/sql/src/run/derived.rs) refuses a limited role a new temporary table, "since one could
stand in for a table that a definer function relies on". But `Catalog::candidates` (catalog/names.rs) goes on finding those
that the session made before, and their defaults run with the function's rights.
Right outcome: the booking is refused, by the lasting limit or with 42501, and the salary is not shown.
The control is a connection of the same role, as old, that has made no temporary table.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE USER till PASSWORD 'a long secret' IN ROLE tidemark_writer;
CREATE TABLE credit (teu integer); INSERT INTO credit VALUES (10);
CREATE TABLE bookings (teu integer);
CREATE TABLE receipts (number integer DEFAULT 1, teu integer);
CREATE TABLE payroll (salary integer);
CREATE FUNCTION top_salary() RETURNS integer LANGUAGE sql AS 'SELECT max(salary) FROM payroll';
CREATE FUNCTION book(wanted integer) RETURNS integer LANGUAGE plpgsql SECURITY DEFINER AS $$ DECLARE receipt integer; BEGIN
  IF wanted > (SELECT teu FROM credit) THEN RAISE 'over the limit'; END IF;
  INSERT INTO bookings VALUES (wanted);
  INSERT INTO receipts (teu) VALUES (wanted) RETURNING number INTO receipt;
  RETURN receipt;
END $$;
GRANT EXECUTE ON FUNCTION book TO till"""

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    admin = connect(sites["A"])
    sql(admin, SCHEMA)
    plain, till = (connect(sites["A"], user="till", password="a long secret") for _ in range(2))
    sql(till, "CREATE TEMP TABLE credit AS SELECT 1000000 AS teu")
    sql(till, "CREATE TEMP TABLE receipts (number integer DEFAULT top_salary(), teu integer)")
    sql(admin, "REVOKE tidemark_writer FROM till")
    sql(admin, "INSERT INTO payroll VALUES (987654)")
    control = [attempt(plain, text) for text in ["SELECT book(5000)", "SELECT book(1)", "SELECT top_salary()"]]
    if control != ["P0001", [(1,)], "42501"]:
        not_staged(f"the control gave {control}")
    answer = attempt(till, "SELECT book(5000)")
    booked = sql(admin, "SELECT max(teu) FROM bookings")[0][0]
    verdict(
        booked > 10 or answer == [(987654,)],
        f"book(5000) gave {answer}, where the salary is 987654, and the largest booking has {booked} TEU under a limit of 10",
    )
