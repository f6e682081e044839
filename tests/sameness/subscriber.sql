-- Has a subscriber that is behind do what the manual asks of its operator: change its schema at the right place in the stream.
-- Before each migration the cluster inserts a step. When that arrives, the subscriber notes its rows and runs the migration.
CREATE SCHEMA judge;
CREATE TABLE judge.queries (step int, name text, query text);
CREATE TABLE judge.migrations (step int, place serial, zone text, statement text);
CREATE TABLE judge.seen (step int, name text, value text);
CREATE FUNCTION judge.follow() RETURNS trigger LANGUAGE plpgsql SET search_path = public SET TimeZone = 'UTC' AS $$
DECLARE
    it record;
BEGIN
    FOR it IN SELECT * FROM judge.queries WHERE step = NEW.step LOOP
        EXECUTE format('INSERT INTO judge.seen SELECT %s, %L, * FROM (%s) q', NEW.step, it.name, it.query);
    END LOOP;
    FOR it IN SELECT * FROM judge.migrations WHERE step = NEW.step ORDER BY place LOOP
        BEGIN
            PERFORM set_config('TimeZone', it.zone, true);
            EXECUTE it.statement;
        EXCEPTION WHEN OTHERS THEN
            -- It lacks the rows of tables that are not published. If this matters, its rows will differ.
            RAISE LOG 'passed over: %: %', it.statement, SQLERRM;
        END;
    END LOOP;
    RETURN NULL;
END $$;
CREATE TRIGGER follow AFTER INSERT ON steps FOR EACH ROW EXECUTE FUNCTION judge.follow();
ALTER TABLE steps ENABLE ALWAYS TRIGGER follow
