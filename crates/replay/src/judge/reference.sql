-- Gives PostgreSQL what only Tidemark has. Runs after the schema.

-- `_version`, for the two tables that are never read with `*`.
CREATE FUNCTION count_version() RETURNS trigger AS $$
BEGIN
    IF NEW._changed_by <> txid_current() THEN
        NEW._version := OLD._version + 1;
        NEW._changed_by := txid_current();
    END IF;
    RETURN NEW;
END $$ LANGUAGE plpgsql;

ALTER TABLE sailings ADD _version bigint DEFAULT 1, ADD _changed_by bigint DEFAULT txid_current();
ALTER TABLE pools ADD _version bigint DEFAULT 1, ADD _changed_by bigint DEFAULT txid_current();
CREATE TRIGGER version BEFORE UPDATE ON sailings FOR EACH ROW EXECUTE FUNCTION count_version();
CREATE TRIGGER version BEFORE UPDATE ON pools FOR EACH ROW EXECUTE FUNCTION count_version();

-- Tells the judge of each row change, so that it can check Tidemark's feed against them.
CREATE FUNCTION report_change() RETURNS trigger AS $$
BEGIN
    RAISE INFO 'change: %', jsonb_build_object('table', TG_TABLE_NAME,
        'old', to_jsonb(OLD) - '_version' - '_changed_by', 'new', to_jsonb(NEW) - '_version' - '_changed_by');
    RETURN NULL;
END $$ LANGUAGE plpgsql;

-- The feed, as Tidemark gave it at the end. A replayed transaction sees as much of it as its position allows.
CREATE SCHEMA tidemark;
CREATE TABLE tidemark.feed (table_name text, owner text, seq bigint, position text, op text, new_row jsonb,
    PRIMARY KEY (table_name, owner, seq));
-- A cursor is a history of 16 characters, a seq in hexadecimal and a position, with colons between.
CREATE FUNCTION tidemark.feed_cursor(text, text) RETURNS text AS $$ SELECT repeat('0', 16) || ':' $$ LANGUAGE sql;
CREATE FUNCTION tidemark.changes(text, text, text, bigint)
RETURNS TABLE (seq bigint, "position" text, op text, new_row jsonb) AS $$
    SELECT * FROM (
        SELECT seq, position, op, new_row FROM tidemark.feed
        WHERE table_name = $1 AND owner = $2 AND seq > ('x' || substr($3, 18, 16))::bit(64)::bigint
            AND seq <= ('x' || substr($3, 18, 16))::bit(64)::bigint + $4 ORDER BY seq
    ) AS page
    WHERE position <= current_setting('replay.last_write')
$$ LANGUAGE sql;
