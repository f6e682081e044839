CREATE TABLE t (
    owner text, id integer, n bigint NOT NULL DEFAULT 0 CHECK (n >= 0), note varchar(20), PRIMARY KEY (owner, id)
);
CREATE TABLE kinds (
    owner text, at timestamptz, flag boolean, small smallint, ratio double precision, price numeric(10, 2),
    raw bytea, tags text[], counts integer[], PRIMARY KEY (owner, at)
);
INSERT INTO t VALUES ('A', 1, 10, 'one'), ('A', 2, 20, NULL), ('A', 3, 0, 'três'), ('G', 1, 5, '');
INSERT INTO kinds VALUES ('A', '2026-01-31 12:00+02', true, 7, 0.5, 12.34, '\x00ff', '{a,"b c",NULL}', '{1,2}');
CREATE FUNCTION take(who text, k integer, amount bigint) RETURNS bigint AS $$
DECLARE
    rest bigint;
BEGIN
    UPDATE t SET n = n - amount WHERE owner = who AND id = k RETURNING n INTO rest;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'no row %', k;
    END IF;
    RETURN rest;
END $$ LANGUAGE plpgsql;
