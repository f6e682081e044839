"""P94: each piece of SQL that the interface lists, run at a site's followers and leader in turn, must succeed and be answered as PostgreSQL answers it."""
import io, itertools
import psycopg2
from common import cluster, connect, verdict
from pq import Connection, Error, postgres

STATEMENTS = r"""CREATE TABLE t (o text, k integer, b boolean DEFAULT true, big bigint NOT NULL DEFAULT 7 CHECK (big > -5), n numeric, u uuid, z timestamptz, y bytea, s text, PRIMARY KEY (o, k))
INSERT INTO t VALUES ('A', 1, false, 9223372036854775807, 1.50, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '2024-02-29 12:00:01.5+02', '\x00ff', 'é''x'), ('A', 2, NULL, 0, -0.001, NULL, NULL, '', '') RETURNING *
INSERT INTO t (o, k, n, s) SELECT 'A', g, g / 3.0, 'row ' || g % 3 FROM generate_series(3, 12) g
INSERT INTO t (o, k, big) VALUES ('A', 2, 5), ('A', 13, 6) ON CONFLICT (o, k) DO UPDATE SET big = t.big + excluded.big RETURNING k, big
INSERT INTO t (o, k) VALUES ('A', 1) ON CONFLICT DO NOTHING
23502 INSERT INTO t (o, k, big) VALUES ('A', 20, NULL)
23514 UPDATE t SET big = -9 WHERE o = 'A' AND k = 3
23505 INSERT INTO t (o, k) VALUES ('A', 1)
SELECT * FROM t WHERE o = 'A' AND k BETWEEN 2 AND 5 ORDER BY k DESC LIMIT 3
SELECT k FROM t WHERE o = 'A' AND (k IN (1, 4, NULL) OR k = ANY (ARRAY[7, 8]) OR k > 12) ORDER BY n NULLS FIRST, k
SELECT k FROM t WHERE o = 'A' AND k = 3 FOR UPDATE
SELECT s, count(*), count(n), sum(big), sum(n), min(z), max(k) FROM t GROUP BY s ORDER BY s
SELECT k, (SELECT max(k) FROM t x WHERE x.k < t.k), EXISTS (SELECT 1 FROM t x WHERE x.k = t.k * 2), CASE WHEN b THEN 'y' WHEN NOT b THEN 'n' END, COALESCE(s, '-') FROM t ORDER BY k
SELECT 7 / 2, -7 % 3, 2 ^ 3, 1.0 / 3, 'a' || 1, 'ab' LIKE 'a_', 1 IS DISTINCT FROM NULL, NOT (true AND NULL), 5 & 3, '12'::bigint, 2.5::integer, CAST(true AS text)
SELECT '{1,2,NULL}'::integer[], (ARRAY['a', 'b'])[2], (ARRAY[1])[5], array_length(ARRAY[1, 2], 1), cardinality('{}'::text[]), array_append(ARRAY[1], 2), array_to_string(ARRAY[1, 2], '-'), array_position(ARRAY[4, 5], 5)
SELECT abs(-2), round(2.345, 2), ceil(-1.5), floor(1.5), mod(9, 4), greatest(1, NULL, 3), least(2, 1), nullif(1, 1), lower('Ab'), upper('ab'), length('é'), substr('abcd', 2, 2), trim(' a '), replace('aba', 'a', 'c'), split_part('a,b', ',', 2), md5('a')
SELECT date_trunc('day', z), extract(epoch FROM z), z + interval '1 year', z - '2024-01-01'::timestamptz, now() > z, encode(y, 'hex'), length(gen_random_uuid()::text) FROM t WHERE o = 'A' AND k = 1
UPDATE t SET n = n * 2, b = NOT b WHERE o = 'A' AND k = 4 RETURNING *
DELETE FROM t WHERE o = 'A' AND k = 5 RETURNING k, n
CREATE FUNCTION twice(x integer) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN RETURN x * 2; END $$
CREATE FUNCTION f(keys integer[]) RETURNS text LANGUAGE plpgsql AS $$ DECLARE total bigint := 0; x integer; r record; said text := ''; BEGIN FOREACH x IN ARRAY keys LOOP PERFORM 1 FROM t WHERE o = 'A' AND k = x; IF NOT FOUND THEN CONTINUE; ELSIF x = 13 THEN RAISE EXCEPTION 'no %', x; ELSE UPDATE t SET big = big + 1 WHERE o = 'A' AND k = x RETURNING big INTO total; END IF; END LOOP; FOR i IN 1..9 LOOP EXIT WHEN i > 3; total := total + twice(i); END LOOP; FOR r IN SELECT k FROM t ORDER BY k LOOP said := said || r.k; END LOOP; SELECT count(*) INTO x FROM t; RAISE NOTICE 'seen %', x; RETURN total || ' ' || said || ' ' || x; END $$
SELECT f(ARRAY[3, 5, 6])
P0001 SELECT f(ARRAY[3, 13])
BEGIN; DELETE FROM t WHERE o = 'A'; ROLLBACK
BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE t SET s = NULL WHERE o = 'A' AND k = 7; COMMIT
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM t ORDER BY k; COMMIT
SET statement_timeout = '90s'; SHOW statement_timeout; RESET statement_timeout; SHOW statement_timeout
DROP FUNCTION f(integer[]); DROP FUNCTION twice
CREATE TABLE gone (o text PRIMARY KEY) WITH (tidemark.owner_column = o); DROP TABLE gone
42P01 SELECT * FROM gone""".split("\n")


def answer(connection, text):
    try:
        return connection.run(text)
    except Error as error:
        return error.code


def copied(connection):
    connection.autocommit, out = True, io.StringIO()
    connection.cursor().copy_expert("COPY t (o, k, y, s) FROM STDIN", io.StringIO("A\t30\t\\\\x01\ta\\tb\nA\t31\t\\N\t\\N\n"))
    connection.cursor().copy_expert("COPY t TO STDOUT", out)
    return sorted(out.getvalue().split("\n"))


wrong = []
with cluster("[sites]\nA = 3\n", "--memory", "128") as (folder, sites), postgres() as judge:
    login = sites["A"]["dsn"].split("@")[0]
    nodes = [Connection(f"{login}@{node['host']}:{node['port']}/tidemark?options=-c%20tidemark.max_lag%3D0") for node in sites["A"]["nodes"]]
    judge.run("SET TIME ZONE 'UTC'")
    for line, node in zip(STATEMENTS, itertools.cycle(nodes)):
        code, text = line.split(" ", 1) if line[1].isdigit() else (None, line)
        got, expected = answer(node, text), answer(judge, text.replace(" WITH (tidemark.owner_column = o)", ""))
        if got != expected or (got != code if code else not isinstance(got, list)):
            wrong.append(f"{text[:60]}: {got}, and PostgreSQL {expected}")
    reference = psycopg2.connect(host=judge.rows("SHOW unix_socket_directories")[0][0], user="judge", dbname="postgres", options="-c TimeZone=UTC")
    wrong += ["COPY differs"] * (copied(connect(sites["A"])) != copied(reference))
verdict(wrong, f"{len(STATEMENTS)} statements and COPY; {wrong}")
