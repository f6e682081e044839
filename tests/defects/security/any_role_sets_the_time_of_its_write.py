"""A role with few rights uses the settings of `tidemark each` to put `now()` back, also inside another's function.

Class: wrong answer
Cause: nothing asked who had set the time.
Right outcome: it is refused, and an administrator's `each` still works.
"""

from _limits import must
from defaults import attempt, cluster, connect, sql, verdict

SCHEMA = """
CREATE TABLE bids (port text, id int, at timestamptz DEFAULT now(), PRIMARY KEY (port, id));
CREATE TABLE notes (port text, id int, said text, PRIMARY KEY (port, id));
CREATE FUNCTION bid() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
    IF now() > '2020-01-01' THEN RETURN 'closed'; END IF;
    INSERT INTO bids (port, id) VALUES ('A', 1);
    RETURN 'taken';
END $$;
CREATE USER guest PASSWORD 'guest'; GRANT ALL ON notes TO guest; GRANT EXECUTE ON FUNCTION bid TO guest"""

with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    sql(admin := connect(sites["A"]), SCHEMA)
    guest = connect(sites["A"], user="guest", password="guest")
    sql(guest, "SET tidemark.write_owners = 'A'; SET tidemark.write_time = '2001-01-01'")
    answer = attempt(guest, "INSERT INTO notes VALUES ('A', 1, bid()) RETURNING said")
    must(folder, "each", "INSERT INTO bids (port, id) VALUES ('A', 2)")
    bids = sql(admin, "SET tidemark.max_lag = 0; SELECT id FROM bids")
verdict((answer, bids) != ("42501", [(2,)]), f"the late bid gets {answer}, and the bids are {bids}")
