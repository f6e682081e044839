"""An AFTER trigger whose name sorts before those of the foreign keys' own must run before them, as in PostgreSQL.

Class: wrong answer, mild
Right outcome: as on PostgreSQL 15, "Early" counts the child that the cascade then deletes, and late does not.
"""

from defaults import cluster, connect, sql, verdict

SCHEMA = """
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE);
CREATE TABLE seen (name text PRIMARY KEY, children int);
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO seen SELECT TG_NAME, count(*) FROM children;
    RETURN NULL;
END $$;
CREATE TRIGGER "Early" AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION look();
CREATE TRIGGER late AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION look();
CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO parents VALUES (NEW.parent) ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;
CREATE TRIGGER "Adopt" AFTER INSERT OR UPDATE ON children FOR EACH ROW EXECUTE FUNCTION adopt();
INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1, 1)"""

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(connection := connect(sites["A"]), SCHEMA)
    seen = sql(connection, "DELETE FROM parents; SELECT * FROM seen ORDER BY name")
    sql(connection, "INSERT INTO children VALUES (2, 2), (3, 3); UPDATE children SET parent = 4")
    parents = sql(connection, "SELECT count(*) FROM parents")
verdict((seen, parents) != ([("Early", 1), ("late", 0)], [(3,)]), f"the triggers saw {seen}, and made {parents} parents")
