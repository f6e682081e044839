SELECT id, n, note, _version FROM t WHERE owner = 'A' AND id BETWEEN 1 AND 3 ORDER BY id DESC LIMIT 2 OFFSET 1

SELECT * FROM t WHERE owner IN ('A', 'G') AND id = ANY (ARRAY[1, 2]) AND note IS NOT NULL FOR UPDATE

SELECT * FROM t WHERE owner >= 'A' AND id > 1.5 AND id <= 3 OR NOT n <> 5 ORDER BY note NULLS FIRST, 2

SELECT owner, count(*), sum(n), avg(n), min(note), max(id), bool_and(n > 0) FROM t GROUP BY 1 HAVING count(*) > 0

SELECT count(DISTINCT n), string_agg(note, ',' ORDER BY id), array_agg(id) FILTER (WHERE n > 1) FROM t

SELECT DISTINCT a.id, a.n + 1 AS m FROM t AS a ORDER BY m

SELECT (SELECT max(n) FROM t WHERE id < o.id), EXISTS (SELECT 1 FROM kinds), id IN (SELECT 2) FROM t o

SELECT x.a FROM (SELECT id AS a FROM t LIMIT 2) x; SELECT g FROM generate_series(1, 5, 2) g; SELECT unnest(ARRAY['p', 'q'])

SELECT * FROM (VALUES (1, 'a'), (2, NULL)) v (i, s)

SELECT * FROM kinds WHERE owner = 'A' AND at < now() + interval '1 day 02:00:00' * 2

SELECT CASE WHEN n > 5 THEN 'many' ELSE note END, CASE id WHEN 1 THEN 2 END, coalesce(note, ''), nullif(n, 0) FROM t

SELECT 7 / 2, 7 % 3, 2 ^ 10, -5 * 3, 1 << 4, 6 & 3, abs(-4), greatest(1, 2.5), least(1, 2), gcd(4, 6), mod(9, 4)

SELECT round(12.345, 2), trunc(1.5, 0), ceil(1.2), sqrt(2.0), power(2.0, 0.5), exp(1.0), ln(10.0), 1.0 / 3, 1e3::float8

SELECT '12'::integer, 1.5::bigint, 3::text, CAST('t' AS boolean), 12.345::numeric(5, 2), 'abc'::varchar(2), '{1}'::int[]

SELECT substring('häfen' FROM 2 FOR 3), left('abc', 1), right('abc', 2), lpad('a', 5, 'xy'), repeat('ab', 3), chr(65)

SELECT split_part('a,b', ',', 2), replace('aa', 'a', 'b'), trim(BOTH 'x' FROM 'xa'), position('b' IN 'ab'), upper('é')

SELECT 'abc' LIKE 'a_%', 'a' ILIKE 'A', format('%s %2$L %I', 1, 'b', 'c'), concat(1, NULL), E'\n\u00e9' || $x$y$x$

SELECT encode(raw, 'hex'), decode('YQ==', 'base64'), md5('a'), length(raw), substr(raw, 1, 1) FROM kinds

SELECT tags[1], counts[1:2], array_length(tags, 1), cardinality(counts), counts || 3, string_to_array('a b', ' ') FROM kinds

SELECT date_trunc('month', at), extract(epoch FROM at), at - now(), to_timestamp(1.5), to_char(at, 'YYYY-MM-DD') FROM kinds

SELECT '2026-02-28 23:59:59.5-03:30'::timestamptz + '1 year 2 mons 3 days'::interval / 2, random() < 2

SELECT '{"a": [1e2, "\u00e9", null]}'::jsonb, '[true]'::json::text, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid

SELECT $1::integer + 1, n FROM t WHERE owner = $2 AND id = $3 LIMIT $4

INSERT INTO t (owner, id, note) VALUES ('A', 4, 'x'), ('A', 5, DEFAULT) RETURNING *; SELECT * FROM t

INSERT INTO t VALUES ('A', 1, 1) ON CONFLICT (owner, id) DO UPDATE SET n = t.n + excluded.n WHERE t.n < 100 RETURNING n

INSERT INTO t SELECT 'G', g, g * 2 FROM generate_series(1, 20) g ON CONFLICT DO NOTHING

UPDATE t SET n = n + 1, note = note || '!' WHERE owner = 'G' AND _version = 1 RETURNING _version

UPDATE t SET id = id + 10 WHERE id < 3; DELETE FROM t WHERE n = 0 RETURNING id; SELECT * FROM t ORDER BY owner DESC, id DESC

SELECT take('A', 1, 3), take('A', id, 0) FROM t WHERE owner = 'A'

CREATE TABLE IF NOT EXISTS u (o text, k numeric, v integer DEFAULT 1 + 1, CONSTRAINT c CHECK (v < 9), PRIMARY KEY (o, k));
INSERT INTO u VALUES ('A', 1.50); SELECT * FROM u WHERE o = 'A' AND k > 1; DROP TABLE IF EXISTS u, w

CREATE OR REPLACE FUNCTION f(a integer, b text[]) RETURNS text AS $$
DECLARE
    s text := '';
    e text;
    r record;
BEGIN
    FOR i IN REVERSE a..1 BY 2 LOOP
        CONTINUE WHEN i = 3;
        s := s || i;
    END LOOP;
    FOREACH e IN ARRAY b LOOP
        EXIT WHEN e IS NULL;
    END LOOP;
    FOR r IN SELECT id, note FROM t LOOP
        s := s || r.id;
    END LOOP;
    WHILE a > 0 LOOP
        a := a - 1;
    END LOOP;
    SELECT n INTO STRICT a FROM t WHERE owner = 'A' AND id = 1;
    PERFORM take('A', 1, 1);
    RAISE NOTICE 'a is %', a;
    RETURN s;
END $$ LANGUAGE plpgsql;
SELECT f(5, ARRAY['a']); DROP FUNCTION f

CREATE FUNCTION g(k integer) RETURNS TABLE (i integer, v bigint) AS $$
BEGIN
    IF k > 0 THEN
        RETURN QUERY SELECT * FROM g(k - 1);
    ELSIF k < 0 THEN
        RAISE EXCEPTION 'negative' USING ERRCODE = '22003', HINT = 'h';
    END IF;
    RETURN QUERY SELECT id, n FROM t;
END $$ LANGUAGE plpgsql;
SELECT * FROM g(2)

CREATE FUNCTION h(integer) RETURNS bigint AS 'SELECT sum(n) FROM t WHERE id > $1' LANGUAGE sql; SELECT h(1)

SELECT * FROM tidemark.changes('t', 'A', 0, 10)

SELECT * FROM tidemark.copies

BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY; SET LOCAL tidemark.max_lag = '1s'; SHOW ALL; /* a /* b */ */ COMMIT -- c

COPY t (owner, id) FROM STDIN WITH (FORMAT csv, HEADER true, DELIMITER ';'); COPY (SELECT "id" FROM t) TO STDOUT

WITH a (k) AS (SELECT id FROM t), b AS (SELECT max(k) FROM a) SELECT k, NULL FROM a UNION SELECT max, 'x' FROM b EXCEPT ALL VALUES (1, 'y') ORDER BY 1

SELECT DISTINCT ON (owner, n > 5) id FROM t WHERE id IN (SELECT 1 INTERSECT SELECT n) ORDER BY owner, n > 5, id DESC

WITH v AS (SELECT 1 AS k) UPDATE t SET n = u.n + k, id = t.id + 9 FROM v LEFT JOIN t u ON u.id = k WHERE t.owner = 'A' RETURNING *

DELETE FROM t USING kinds k, unnest(k.counts) c WHERE t.owner = k.owner AND id = c RETURNING id, at::date

SELECT date '2026-03-29' + 1, (at AT TIME ZONE 'Europe/Berlin')::timestamp(0) - current_date, extract(dow FROM at::date) FROM kinds

ALTER TABLE t ALTER n SET DEFAULT 1, ALTER COLUMN n DROP NOT NULL; SELECT * FROM information_schema.columns; CLOSE ALL; UNLISTEN *
