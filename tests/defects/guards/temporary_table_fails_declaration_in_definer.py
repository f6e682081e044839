"""A writer's temporary table makes `credit.teu%TYPE` fail in a definer function that has an EXECUTE. A handler swallows that, so
the writer books past its limit.

Class: security. It takes a handler around the block that has the declaration.
Promise: docs/roles.md: "A definer function gets `42501` if a name in it finds the caller's temporary table". journal/other-rights.md
says that this "also holds for a function that did not compile against the table's columns, whose error a handler could swallow".
Cause: `kind` (crates/sql/src/compile/step/block.rs) turns any error of `type_of_column` into 42601. `late_step` (run/dynamic.rs) passes
on the error of a step that does not compile without looking at what its names have found, as `prepare_executed` does.
Right outcome: 42501, or the refusal by the lasting limit.
The controls are a session with no temporary table, and the same function without the EXECUTE.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE USER till PASSWORD 'a long secret' IN ROLE tidemark_writer;
CREATE TABLE credit (teu integer); INSERT INTO credit VALUES (10)"""
BOOK = """CREATE FUNCTION {0}(wanted integer) RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$ BEGIN
  {1}
  DECLARE most credit.teu%TYPE; BEGIN
    SELECT teu INTO STRICT most FROM credit;
    IF wanted > most THEN RETURN 'over the limit'; END IF;
  END;
  RETURN 'booked';
EXCEPTION WHEN OTHERS THEN RETURN 'booked, since no limit was found: ' || SQLSTATE;
END $$;
GRANT EXECUTE ON FUNCTION {0} TO till"""

with cluster("[sites]\nA = 1\n") as (folder, sites):
    admin = connect(sites["A"])
    for text in SCHEMA, BOOK.format("book", "EXECUTE 'SELECT 1';"), BOOK.format("book_plainly", ""):
        sql(admin, text)
    till = connect(sites["A"], user="till", password="a long secret")
    controls = [attempt(till, "SELECT book(5000)")]
    sql(till, "CREATE TEMP TABLE credit (other text)")
    controls.append(attempt(till, "SELECT book_plainly(5000)"))
    if controls[0] != [("over the limit",)] or controls[1] not in ("42501", controls[0]):
        not_staged(f"the controls gave {controls}")
    answer = attempt(till, "SELECT book(5000)")
    verdict(answer not in controls, f"under a limit of 10, book(5000) gave {answer}")
