"""Another load for mixed.py, meant for two lanes. Most writes only test other sites' hot counters, which hover about the tested values.

The tests take many forms, also in views, functions, cursors and savepoints, while migrations change the columns and functions that they use.
"""
import time
from random import Random, choice, randrange, random
import mixed_load
from mixed_load import READS, WRITES

ROOM = "CREATE OR REPLACE FUNCTION room(whose text, which int) RETURNS boolean LANGUAGE {}"
OPEN = "CREATE OR REPLACE VIEW open AS SELECT o, k FROM acct WHERE {}"
ROOMS = ["sql STABLE AS $$ SELECT EXISTS (SELECT 1 FROM acct WHERE o = whose AND k = which AND v > {n}) $$",
         "plpgsql AS $$ DECLARE least int := {n}; BEGIN PERFORM 1 FROM acct WHERE o = whose AND k = which AND v >= least; RETURN FOUND; END $$",
         "plpgsql AS $$ DECLARE n int := 0; BEGIN FOR i IN 0..{n} LOOP IF EXISTS (SELECT 1 FROM acct WHERE o = whose AND k = which AND v > i) THEN n := n + 1; END IF; END LOOP; RETURN n % 2 = 0; END $$"]
SCHEMA = [f"""{mixed_load.SCHEMA[0]}; ALTER TABLE acct ADD w int, ADD u int DEFAULT 1; {ROOM.format(ROOMS[0].format(n=0))}; {OPEN.format('v > 0')};
    ALTER TABLE child ADD FOREIGN KEY (o, pk) REFERENCES parent DEFERRABLE INITIALLY DEFERRED""", *mixed_load.SCHEMA[1:]]
TESTS = ["v > {n}", "v >= {n}", "{n} < v", "v <= {n}", "v = {n}", "v <> {n}", "NOT v > {n}", "v BETWEEN {n} AND 4", "v NOT BETWEEN {n} AND 4", "v > {n}.5", "v < {n}::float8 + 0.5",
         "v > {n}::bigint", "v > '{n}'", "v > {n} OR w IS NULL", "w > {n}", "w IS DISTINCT FROM {n}", "(w > {n}) IS NOT FALSE", "v > w", "v > u", "(v, k) > ({n}, 1)", "v IN ({n}, 3)", "v = ANY (ARRAY[{n}, 3])",
         "CASE WHEN v > {n} THEN w IS NULL ELSE true END", "CASE v WHEN {n} THEN true ELSE false END", "nullif(v, {n}) IS NULL", "greatest(v, {n}) > 2", "v > (SELECT r % 4 FROM rate)", "v > fee() % 4",
         "v > ALL (SELECT n FROM tags WHERE o = acct.o AND k = acct.k)", "v < 3000000000 AND v > -1", "v > k", "coalesce(w, v) > {n}", "to_jsonb(acct) ->> 'v' = '{n}'"]


def test(site):
    """For some seconds most tests are alike, so that the sites learn a summary that fits them."""
    usual = Random(int(time.time() / 12))
    form, n = (usual.choice(TESTS[:13]), usual.randrange(3)) if random() < 0.85 else (choice(TESTS), randrange(4))
    o, k, condition = choice(READS[site][1:]), randrange(2), form.format(n=n)
    row = f"FROM acct WHERE o = '{o}' AND k = {k}"
    return choice([f"EXISTS (SELECT 1 {row} AND ({condition}))"] * 12 + [
        f"(SELECT {condition} {row})", f"(SELECT count(*) FILTER (WHERE {condition}) > 0 {row})", f"room('{o}', {k})", f"EXISTS (SELECT 1 FROM open WHERE o = '{o}' AND k = {k})",
        f"(SELECT count(*) = 1 FROM acct WHERE o = '{o}' AND ({condition}))", f"(SELECT k = 0 FROM acct WHERE o = '{o}' AND k < 2 ORDER BY {condition}, k LIMIT 1)",
        f"EXISTS (SELECT 1 FROM tags t WHERE t.o = '{site}' AND t.k = {k} AND EXISTS (SELECT 1 {row} AND v > t.n))",
        f"(SELECT a.o IS NULL FROM (VALUES ({n})) x (n) LEFT JOIN acct a ON a.o = '{o}' AND a.k = {k} AND a.v > x.n)",
        f"(WITH a AS (SELECT * {row}) SELECT v > {n} FROM a)", f"(SELECT bool_or(z) FROM (SELECT v > {n} AS z {row} UNION SELECT false) b)"])


def write(site):
    o, k = choice(site * 12 + WRITES[site]), randrange(2)
    row, move = f"WHERE o = '{o}' AND k = {k}", f"(v + 1 + CASE WHEN {test(site)} THEN {choice([1, 7])} ELSE {choice([0, 8])} END) % 9 - 1"
    if random() < 0.85:
        return f"UPDATE acct SET v = {move} {row} RETURNING v"
    return choice([f"INSERT INTO acct (o, k, v) VALUES ('{o}', {k}, {randrange(6)}) ON CONFLICT DO NOTHING"] * 5 + [
        f"DELETE FROM acct {row} AND v < 1 AND {test(site)} RETURNING v",
        f"UPDATE acct SET w = nullif({randrange(5)}, 4), u = {randrange(4)} {row} AND {test(site)}",
        f"WITH gone AS (DELETE FROM acct {row} RETURNING o, k, v) INSERT INTO live SELECT * FROM gone ON CONFLICT (o, k) DO UPDATE SET v = excluded.v RETURNING v" if site != "C" else f"DELETE FROM acct {row}",
        f"UPDATE acct SET k = 1 - k {row} AND NOT EXISTS (SELECT 1 FROM acct WHERE o = '{o}' AND k = {1 - k})",
        f"INSERT INTO tags (o, k, n) VALUES ('{o}', {k}, {randrange(4)}) ON CONFLICT (o, k) DO UPDATE SET n = excluded.n + (SELECT count(*) FROM tags WHERE o = '{choice(READS[site])}' AND n > 1) RETURNING n",
        f"UPDATE tags SET n = (n + 1) % 4 {row} AND {test(site)} RETURNING n",
        f"INSERT INTO child (o, k, pk) VALUES ('{o}', {k}, {randrange(2)}) ON CONFLICT (o, k) DO UPDATE SET pk = excluded.pk; INSERT INTO parent SELECT '{o}', {k} WHERE {test(site)} ON CONFLICT DO NOTHING",
        f"DELETE FROM parent {row}; DELETE FROM child {row} AND {test(site)}"])


def migration(id):
    return choice([
        ROOM.format(choice(ROOMS).format(n=randrange(4))), OPEN.format(choice(TESTS[:8]).format(n=randrange(4))),
        "ALTER TABLE acct RENAME w TO aside; ALTER TABLE acct RENAME u TO w; ALTER TABLE acct RENAME aside TO u",
        f"ALTER TABLE acct DROP w; ALTER TABLE acct ADD w {choice(['int', 'smallint', 'bigint'])} DEFAULT {randrange(4)}", "ALTER TABLE acct ALTER w TYPE bigint",
        f"CREATE INDEX by_v ON acct (o, {choice('vw')})", "DROP INDEX by_v", "DROP INDEX by_v", f"CREATE OR REPLACE VIEW rate AS SELECT {id} AS r",
        "ALTER TABLE acct DROP CONSTRAINT IF EXISTS low; ALTER TABLE acct ADD CONSTRAINT low CHECK (v < 9)",
        f"CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN {id}; END $$"])


def transaction(site, id, migrates, doomed):
    step = lambda text, parameters=None, may_fail=False: dict(text=text, parameters=parameters, may_fail=may_fail)
    mark, roll, k = f"INSERT INTO marks VALUES ('{site}', {id})", random(), randrange(2)
    block = lambda *steps: ("write block", True, [step("BEGIN"), *steps, step(mark), step("COMMIT")])
    if migrates and roll < 0.15:
        return "ddl", True, [step(f"{write(site)}; " * randrange(2) + f"{migration(id)}; {mark}")]
    if roll < 0.1:
        return "read", False, [step(f"SELECT {test(site)}, {test(site)}; SELECT * FROM acct WHERE o = '{choice(READS[site])}' ORDER BY k")]
    if roll < 0.14:
        return block(step("SAVEPOINT p"), step(f"SELECT 1 / ({test(site)})::int"), step(write(site)), step("ROLLBACK TO p"), step(write(site), may_fail=True))
    if roll < 0.17:
        # A volatile function in a cursor has a script of its own: cursor_function_misses_later_write.
        plain = next(text for text in iter(lambda: test(site), None) if "room" not in text)
        return block(step(f"DECLARE c CURSOR FOR SELECT {plain} FROM generate_series(1, 2)"), step(write(site)), step("FETCH ALL c"))
    if roll < 0.2:
        return block(step(f"SELECT v, {test(site)} FROM acct WHERE o = '{site}' AND k = {k} FOR UPDATE"), step(write(site)))
    if roll < 0.25:
        other = f"FROM acct WHERE o = '{choice(READS[site])}' AND k = $1 AND v > $2"
        return block(step(f"UPDATE acct SET u = $2 WHERE o = '{site}' AND k = $1 AND EXISTS (SELECT 1 {other})", [str(k), str(randrange(3))]))
    return "write", True, [step(f"{write(site)}; {mark}")]
