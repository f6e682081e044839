"""Triggers fire once, at the writer: never on a copy, nor in a restore, an import, a rewrite or a retirement. Rights and scope hold.

Promise: docs/triggers.md. They used to be refused.
"""

import io
import subprocess

from _limits import becomes, must, patiently
from _lost import RETIRE, UNACCEPTED, lost_after
from defaults import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE TABLE boxes (port text, id int, n int, PRIMARY KEY (port, id));
CREATE TABLE log (port text, id uuid DEFAULT gen_random_uuid(), what text, PRIMARY KEY (port, id));
CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := NEW.n + TG_ARGV[0]::int; RETURN NEW; END $$;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO log (port, what) VALUES (coalesce(NEW.port, OLD.port), TG_OP); RETURN NULL; END $$;
CREATE TRIGGER bump BEFORE INSERT OR UPDATE OF n ON boxes FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION bump(100);
CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON boxes FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER off BEFORE INSERT ON boxes FOR EACH ROW EXECUTE FUNCTION bump(5000);
ALTER TABLE boxes DISABLE TRIGGER off; COMMENT ON TRIGGER note ON boxes IS 'history'"""
STATE = """SELECT (SELECT array_agg(n::int ORDER BY id) FROM boxes WHERE port = 'A'),
    (SELECT string_agg(what, ' ' ORDER BY what) FROM log WHERE port = 'A')"""
WANTED = [([101, 203], "DELETE INSERT INSERT INSERT UPDATE")]
TWO = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[copies.boxes]\nA = ["B"]\n[copies.log]\nA = ["B"]\n'
wrong = []


def expect(what, got, wanted):
    if got != wanted:
        wrong.append(f"{what}: {got}")


def code(connection, text):
    return str(attempt(connection, text))[:5]


def check_rights(a, site):
    sql(a, "CREATE ROLE clerk LOGIN PASSWORD 'a long enough password'; GRANT INSERT ON boxes TO clerk")
    sql(a, "CREATE TABLE ships (port text, id int, PRIMARY KEY (port, id)); GRANT ALL ON ships TO clerk")
    sql(
        a,
        "CREATE TABLE calls (port text, id int, PRIMARY KEY (port, id), FOREIGN KEY (port, id) REFERENCES ships ON DELETE CASCADE)",
    )
    sql(a, "INSERT INTO ships VALUES ('A', 1); INSERT INTO calls VALUES ('A', 1)")
    sql(a, "CREATE TRIGGER note AFTER DELETE ON calls FOR EACH ROW EXECUTE FUNCTION note()")
    clerk = connect(site, user="clerk", password="a long enough password")
    writes = "INSERT INTO boxes VALUES ('A', 9, 0)", "DELETE FROM ships WHERE port = 'A'"
    expect("writes that the role may not make", [code(clerk, write) for write in writes], ["42501", "42501"])
    sql(a, "ALTER FUNCTION note SECURITY DEFINER")
    expect("as their definer", [code(clerk, write) for write in writes], ["1", "1"])
    expect("their history", sql(a, "SELECT count(*) FROM log WHERE port = 'A'"), [(7,)])


with cluster(TWO) as (folder, sites):
    sql(b := connect(sites["B"]), SCHEMA)
    (a := connect(sites["A"])).cursor().copy_expert("COPY boxes FROM STDIN", io.StringIO("A\t1\t1\nA\t2\t2\nA\t3\t3\n"))
    sql(a, "UPDATE boxes SET n = n + 1 WHERE (port, id) = ('A', 2); DELETE FROM boxes WHERE (port, id) = ('A', 3)")
    expect("writer", attempt(a, STATE), WANTED)
    expect("copy", becomes(lambda: attempt(b, STATE) == WANTED, 20), True)
    sql(a, "CREATE TABLE moves (port text, id int DEFAULT 1, PRIMARY KEY (port, id))")
    sql(a, "CREATE FUNCTION far() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.port := 'B'; RETURN NEW; END $$")
    sql(a, "CREATE TRIGGER far BEFORE INSERT ON moves FOR EACH ROW EXECUTE FUNCTION far()")
    expect("another port's row", code(a, "INSERT INTO moves VALUES ('A')"), code(a, "INSERT INTO log (port) VALUES ('B')"))
    sql(a, "DROP TABLE moves")
    must(folder, "backup", f"{folder}/saved")
    subprocess.run(["pg_dump", "--no-owner", "-f", f"{folder}/dump.sql", sites["B"]["dsn"]], check=True)
    check_rights(a, sites["A"])
    for command, source, *options in ("restore", "saved"), ("import", "dump.sql", "--home", "A"):
        with cluster(TWO) as (new_folder, new_sites):
            must(new_folder, command, f"{folder}/{source}", *options)
            expect(command, attempt(new := connect(new_sites["A"]), STATE), WANTED)
            expect(f"after {command}", attempt(new, "INSERT INTO boxes VALUES ('A', 4, 4) RETURNING n"), [(104,)])
            comment = "SELECT obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE tgname = 'note'"
            expect(f"comment after {command}", sql(new, comment), [("history",)])

ANEW = f"SET LOCAL tidemark.scope = 'all'; DROP TABLE bookings; {SCHEMA}".replace("boxes", "bookings")
with lost_after("INSERT INTO bookings VALUES ('B', 1, 1)", "UPDATE bookings SET n = 2 WHERE port = 'B'", before=ANEW) as lost:
    folder, sites, url = lost
    must(folder, *RETIRE, "--backup", url)
    last = f"{UNACCEPTED}SELECT n, (SELECT count(*) FROM log WHERE port = 'B') FROM bookings WHERE port = 'B'"
    expect("last writes", patiently(sites["A"], last), [(102, 2)])
verdict(bool(wrong), f"these differ: {wrong}")
