"""What the clients of mixed.py send. A transaction is a list of steps, each of which takes one round trip."""
from random import choice, randrange, random

HOMES = "ABC"
ACCOUNT = "(o text, k int, v int NOT NULL, PRIMARY KEY (o, k))"
HOME = "(k int PRIMARY KEY, code text, n int)"
SCHEMA = [f"""CREATE TABLE marks (o text, id bigint, PRIMARY KEY (o, id)); CREATE TABLE acct {ACCOUNT}; CREATE TABLE spare {ACCOUNT};
    CREATE TABLE live {ACCOUNT}; CREATE TABLE shadow {ACCOUNT};
    CREATE TABLE parent (o text, k int, PRIMARY KEY (o, k)); CREATE TABLE child (o text, k int, po text, pk int, PRIMARY KEY (o, k));
    CREATE TABLE tags (o text, k int, code varchar(8), n int, PRIMARY KEY (o, k));
    CREATE FUNCTION fee() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 0; END $$; CREATE VIEW rate AS SELECT 0 AS r;
    CREATE TABLE guarded (o text PRIMARY KEY, n int) WITH (tidemark.owner_column = o); CREATE TABLE probes (o text PRIMARY KEY, n int) WITH (tidemark.owner_column = o); CREATE SEQUENCE s;
    CREATE ROLE clerk LOGIN PASSWORD 'secret'"""] + [f"CREATE TABLE h{home} {HOME}" for home in HOMES]
OWNED = ["acct", "spare", "parent", "child", "tags", "live", "shadow", "marks"]
WRITES = {"A": "AAG", "B": "B", "C": "CCG", "D": "D"}
READS = {"A": "AGC", "B": "BA", "C": "CGB", "D": "DA"}


def cluster_file(lanes, sites="ABC", doomed=False):
    """If C is `doomed`, both others hold all that it writes, so that no half of a transaction survives it."""
    joined = ', "D"' * ("D" in sites)
    text = "[sites]\n" + "".join(f"{site} = 3\n" for site in sites) + "[links]\nA = { B = 20, C = 40 }\nB = { C = 30 }\n"
    text += "D = { A = 20, B = 25, C = 20 }\n" * ("D" in sites) + f'[groups]\nG = ["A", "C"]\n[settings]\nlanes = "{lanes}"\n'
    for table in "acct", "spare", "tags":
        text += f'[copies.{table}]\nA = ["B"{joined}]\nB = ["C"]\nC = ["A"]\n'
    text += '[report_copies.marks]\nC = ["A", "B"]\n'
    if doomed:
        text += "".join(f'[report_copies.{table}]\nC = ["B"]\n' + 'G = ["B"]\n' * (table != "child") for table in ("acct", "spare", "tags", "parent", "child"))
    return text + f'[copies.parent]\nA = ["B", "C"{joined}]\nC = ["A"]\n[copies.child]\nB = ["A"]\nC = ["A"]\nG = ["B"]\n' + 'D = ["A"]\n' * ("D" in sites)


def read(site):
    owners = ", ".join(f"'{owner}'" for owner in READS[site] if random() < 0.7) or f"'{site}'"
    return choice([
        f"SELECT * FROM {choice(['acct', 'acct', 'spare', 'tags'])} WHERE o IN ({owners}) ORDER BY o, k",
        f"SELECT count(*), sum(v) FROM acct WHERE o IN ({owners})",
        f"SELECT v > 20 AS high FROM acct WHERE o = '{choice(READS[site])}' AND k = {randrange(5)}",
        f"SELECT o, k FROM acct WHERE o IN ({owners}) AND v = {randrange(60)} ORDER BY o, k",
        "SELECT fee(), r FROM rate",
        f"SELECT * FROM live WHERE o = '{site}' ORDER BY k",
        f"SELECT * FROM child WHERE o = '{site}' ORDER BY k",
        f"SELECT * FROM h{site if site in HOMES else 'A'} ORDER BY k",
    ])


def write(site):
    o, k, v, table = choice(WRITES[site]), randrange(5), randrange(60), choice(["acct", "acct", "spare"])
    return choice([
        f"INSERT INTO {table} (o, k, v) VALUES ('{o}', {k}, {v}) ON CONFLICT (o, k) DO UPDATE SET v = excluded.v RETURNING *",
        f"INSERT INTO {table} (o, k, v) VALUES ('{o}', {k}, {v}) ON CONFLICT (o, k) DO UPDATE SET v = excluded.v",
        f"INSERT INTO live VALUES ('{o}', {k}, {v}) ON CONFLICT (o, k) DO UPDATE SET v = (live.v + excluded.v) % 60 RETURNING *",
        f"UPDATE {table} SET v = (v + fee() + (SELECT r FROM rate)) % 60 WHERE o = '{o}' AND k = {k} RETURNING *",
        f"UPDATE acct SET v = coalesce((SELECT sum(v) FROM acct WHERE o = '{choice(READS[site])}'), 0) % 60 WHERE o = '{o}' AND k = {k} RETURNING v",
        f"DELETE FROM {choice([table, 'tags', 'child'])} WHERE o = '{o}' AND k = {k} RETURNING *",
        f"INSERT INTO tags (o, k, code, n) VALUES ('{o}', {k}, '00{k}', {choice([v, v, v, 'NULL'])}) ON CONFLICT (o, k) DO UPDATE SET n = excluded.n RETURNING *",
        f"UPDATE tags SET extra = {v} WHERE o = '{o}' AND k = {k} RETURNING *",
        f"INSERT INTO parent VALUES ('{o}', {k}) ON CONFLICT DO NOTHING",
        f"DELETE FROM parent WHERE o = '{o}' AND k = {k}",
        f"INSERT INTO child (o, k, po, pk) VALUES ('{o}', {k}, '{choice(['A', o])}', {randrange(5)}) ON CONFLICT (o, k) DO UPDATE SET po = excluded.po, pk = excluded.pk",
        f"UPDATE child SET own = {randrange(5)} WHERE o = '{o}' AND k = {k} RETURNING *",
    ] + [f"INSERT INTO h{site} (k, code, n) VALUES ({k}, '007', {v}) ON CONFLICT (k) DO UPDATE SET n = excluded.n, code = excluded.code RETURNING *"] * (site in HOMES))


def migration(site, id):
    home, table = f"h{site if site in HOMES else 'A'}", choice(["acct", "spare"])
    return choice([
        "ALTER TABLE live RENAME TO aside; ALTER TABLE shadow RENAME TO live; ALTER TABLE aside RENAME TO shadow",
        f"CREATE TABLE n{id} {ACCOUNT}; INSERT INTO n{id} SELECT * FROM live WHERE o = '{site}'; DROP TABLE live; ALTER TABLE n{id} RENAME TO live",
        f"DROP TABLE spare; CREATE TABLE spare {ACCOUNT}",
        f"CREATE TABLE n{id} {HOME}; INSERT INTO n{id} SELECT k, code::text, n FROM {home}; DROP TABLE {home}; ALTER TABLE n{id} RENAME TO {home}",
        f"ALTER TABLE {home} ALTER code TYPE int USING code::int",
        f"ALTER TABLE {home} ALTER code TYPE text",
        f"TRUNCATE {home}",
        f"ALTER TABLE {home} ADD m int; UPDATE {home} SET m = n + 1; ALTER TABLE {home} DROP n; ALTER TABLE {home} RENAME m TO n",
        f"ALTER TABLE tags DROP COLUMN IF EXISTS extra; ALTER TABLE tags ADD extra int DEFAULT {id}",
        "ALTER TABLE tags DROP extra",
        f"ALTER TABLE tags ALTER code TYPE varchar({id + 8})",
        f"ALTER TABLE tags ALTER n {choice(['SET', 'DROP', 'DROP'])} NOT NULL",
        f"ALTER TABLE tags DROP CONSTRAINT IF EXISTS low; ALTER TABLE tags ADD CONSTRAINT low CHECK (n < {randrange(50, 60)}){choice(['', ' NOT VALID'])}",
        f"ALTER TABLE {table} ADD CONSTRAINT low CHECK (v < {randrange(50, 60)}){choice(['', ' NOT VALID'])}",
        f"ALTER TABLE {choice([table, 'tags'])} {choice(['DROP', 'DROP', 'VALIDATE'])} CONSTRAINT low",
        f"CREATE {choice(['UNIQUE ', ''])}INDEX by_v ON {table} (o, v)",
        "DROP INDEX by_v",
        f"ALTER TABLE {table} ADD COLUMN c{id} int NOT NULL DEFAULT {id} CHECK (c{id} > 0); ALTER TABLE {table} DROP COLUMN IF EXISTS c; ALTER TABLE {table} RENAME c{id} TO c",
        f"ALTER TABLE tags ALTER extra SET DEFAULT {id}",
        f"ALTER TABLE {home} ADD CONSTRAINT up FOREIGN KEY (k) REFERENCES {home}; ALTER TABLE {home} DROP CONSTRAINT up",
        f"DELETE FROM tags WHERE o = '{site}' AND n IS NULL; ALTER TABLE tags ALTER n SET NOT NULL",
        f"DROP VIEW rate; CREATE VIEW rate AS SELECT {id} AS r",
        f"ALTER TABLE child ADD CONSTRAINT far FOREIGN KEY (po, pk) REFERENCES parent{choice(['', ' NOT VALID', ' NOT VALID'])}",
        f"ALTER TABLE child {choice(['DROP', 'DROP', 'VALIDATE'])} CONSTRAINT far",
        f"ALTER TABLE child DROP COLUMN IF EXISTS own; ALTER TABLE child ADD own int, ADD FOREIGN KEY (o, own) REFERENCES parent{choice(['', ' ON DELETE CASCADE'])}",
        f"CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN {id}; END $$",
        f"CREATE OR REPLACE VIEW rate AS SELECT {id} AS r",
    ])


def transaction(site, id, migrates, doomed):
    """A port that is to be lost marks every write, and leaves alone the table of which nobody has a copy."""
    while True:
        kind, marked, steps = any_transaction(site, id, migrates)
        if not doomed or (marked or "read" in kind) and not any("INTO live" in step["text"] or "FROM live" in step["text"] for step in steps):
            return kind, marked, steps


def any_transaction(site, id, migrates):
    """Its kind and steps. One that is `marked` also inserts its id into `marks`, whose feed then gives its fate and position."""
    mark, roll = f"INSERT INTO marks VALUES ('{site}', {id})", random()
    step = lambda text, parameters=None, may_fail=False: dict(text=text, parameters=parameters, may_fail=may_fail)
    upsert = f"INSERT INTO h{site} (k, code, n) VALUES ($1, $2, $3) ON CONFLICT (k) DO UPDATE SET code = excluded.code, n = excluded.n"
    untyped = step(upsert + choice(["", " RETURNING code::text"]), [str(randrange(5)), "007", str(id)])
    if migrates and site in HOMES and random() < 0.1:
        retype = f"ALTER TABLE h{site} ALTER code TYPE {choice(['text', 'int USING code::int'])}"
        return "ddl block", True, [step("BEGIN"), *[untyped] * randrange(2), step(retype), untyped, step(mark), step("COMMIT")]
    if migrates:
        change = migration(site, id)
        if roll < 0.5:
            return "ddl", False, [step(change)]
        if roll < 0.8:
            return "ddl", True, [step(f"{choice([read, write])(site)}; {change}; {mark}")]
        return "ddl block", True, [step(text) for text in ("BEGIN", choice([read, write])(site), change, mark, "COMMIT")]
    if roll < 0.25:
        return "read", False, [step(f"{read(site)}; {choice([read(site), f'SELECT * FROM h{choice(HOMES)} ORDER BY k'])}")]
    if roll < 0.3:
        return "read block", False, [step(text) for text in (choice(["BEGIN", "BEGIN READ ONLY"]), read(site), read(site), "COMMIT")]
    if roll < 0.42 and site in HOMES:
        return "parameters", False, [untyped]
    if roll < 0.45:
        home = choice(HOMES)
        return "read", False, [step(f"SELECT k, code::text FROM h{home} WHERE code = $1 ORDER BY k", ["007"])]
    if roll < 0.5 and site in HOMES:
        return "write block", True, [step("BEGIN"), untyped, step(read(site)), step(mark), step("COMMIT")]
    if roll < 0.58:
        return "write", False, [step(write(site))]
    if roll < 0.85:
        return "write", True, [step("; ".join([read(site)] * (random() < 0.4) + [write(site) for _ in range(randrange(1, 3))] + [mark]))]
    tried = [step("SAVEPOINT p"), step(write(site), may_fail=True)]
    return "write block", True, [step("BEGIN"), step(read(site)), *tried, step(write(site)), step(mark), step("COMMIT")]
