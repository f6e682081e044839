"""P3, P4, P18, P26, P38, P39, P77, P86, P89, P96, P100, P103, P128, P129: what long-lived sessions are shown while the schema, the roles and the rows move on.

Each migration makes the next generation of a column, a function, a view, a comment and a table. Readers ask for all of them and for the rows, by prepared statements,
in blocks and through cursors that outlive their blocks, and each answer must be that of its position. A write under `await_holders` is looked for at once at
other sites. Roles are made, used and taken away during cuts, and every node must end with just the changes that were acknowledged.
No value of a sequence may be shown twice. --control hides a migration from the judge, and must end in DEFECT.
"""
import bisect, collections, contextlib, itertools, random, re, time
from random import choice
from common import not_staged, verdict
from pq import Error
from turmoil import REFUSALS, Turmoil

world, ids, positions, roles = Turmoil(__doc__, ["plans"], 'await_holders = ["plans"]'), itertools.count(1), collections.deque(maxlen=20), {}
wrong, counts, drawn = world.wrong, world.counts, {}
PARTS = """CREATE OR REPLACE FUNCTION generation() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN {g}; END $$; CREATE OR REPLACE VIEW shown AS SELECT {g} AS g;
    COMMENT ON TABLE wide IS '{g}'; CREATE TABLE made{g} (k int PRIMARY KEY)"""
SCHEMA = f"CREATE TABLE plans (o text PRIMARY KEY, n int) WITH (tidemark.owner_column = o); CREATE TABLE wide (o text PRIMARY KEY, c0 int) WITH (tidemark.owner_column = o); CREATE TABLE desk (o text, id int, PRIMARY KEY (o, id)); CREATE SEQUENCE s; {PARTS.format(g=0)}"
# Each gives rows of a subject and its number: the generation, an owner's counter, or a table's OID.
QUERIES = ["SELECT 'generation', generation()", "SELECT 'generation', g FROM shown", "SELECT 'generation', obj_description('wide'::regclass, 'pg_class')",
           "SELECT 'generation', substr(attname, 2) FROM pg_attribute WHERE attrelid = 'wide'::regclass AND attnum = 2",
           "SELECT 'generation', substr(table_name, 5) FROM information_schema.tables WHERE table_name LIKE 'made%'",
           "SELECT relname, oid FROM pg_class WHERE relname LIKE 'made%' AND relkind = 'r'",
           "SELECT o, n FROM plans UNION ALL SELECT 'generation', generation()", *(f"SELECT o, n FROM plans WHERE o = '{owner}'" for owner in "ABCG")]


def warnings(connection):
    """Since the last call."""
    found = [notice for notice in connection.notices if "WARNING" in notice]
    connection.notices.clear()
    return found


def is_named(site, found):
    return any(re.search(rf"\b{site}\b", warning) for warning in found)


def serve(job, home, pause, allowed=()):
    connection = None
    while not world.stopping.wait(random.random() * pause):
        entry = dict(job=job.__name__, began=time.time())
        try:
            if not connection or connection.site in world.heirs:
                connection = connection and connection.close()
                connection = world.connect(home)
                connection.last, connection.held = "", None
            entry["node"] = connection.node
            world.history.append(entry), warnings(connection), job(connection, entry)
        except Error as error:
            entry["error"] = str(error)[:200]
            counts[error.code] += 1
            wrong.extend([f"P51: {entry}"] * (error.code not in REFUSALS | set(allowed)))
            try:
                connection and connection.run("ROLLBACK; RESET ALL")
            except Error:
                connection = connection.close()


def migrate(connection, entry):
    g = int(connection.rows("SELECT generation()")[0][0]) + 1
    entry.update(generation=g, mark=next(ids))
    texts = [f"ALTER TABLE wide RENAME c{g - 1} TO c{g}", f"DROP TABLE made{g - 1}", PARTS.format(g=g), f"INSERT INTO marks VALUES ('{connection.site}', {entry['mark']})"]
    for text in choice([["; ".join(texts)], ["BEGIN", *texts, "COMMIT"]]):
        connection.run(text)


def read(connection, entry):
    at, way = bool(positions) and random.random() < 0.2 and choice(list(positions)), choice(["plain", "prepared", "prepared", "block", "cursor", "copies", "columns"])
    setting = f"SET tidemark.at = '{at}'" if at else choice(["RESET ALL"] * 3 + ["SET tidemark.max_lag = 0"])
    entry.update(way=way, setting=setting, texts=(texts := random.sample(QUERIES, 3)))
    if connection.held and random.random() < 0.3:
        (first, expected), connection.held = connection.held, None
        got = connection.rows("MOVE ABSOLUTE 0 IN kept; FETCH ALL FROM kept")
        wrong.extend([f"P96: a held cursor gave {got} at {entry['began']}, after {first}"] * (got != expected)), counts.update(["held cursors"])
    connection.run(setting)
    if way == "copies" and not at:
        owner = choice("ABCG")
        entry["complete"] = [owner, connection.rows(f"SELECT complete_through FROM tidemark.copies WHERE table_name = 'plans' AND owner = '{owner}'")[0][0]]
        rows = connection.rows(f"SELECT o, n FROM plans WHERE o = '{owner}'")
    elif way == "columns":
        try:
            rows = [["generation", connection.run_prepared(text := "SELECT * FROM wide WHERE o = 'none' AND false")[0][1][1][1:]]]
        except Error as error:
            if error.code != "0A000":
                raise
            return connection.prepared.pop(text), connection.run("RESET ALL")
    elif way == "block":
        connection.run(choice(["BEGIN", "BEGIN READ ONLY"]))
        rows = [row for text in texts for row in (time.sleep(random.random() * 0.1) or connection.run_prepared(text)[0][2])]
        connection.run("COMMIT")
    elif way == "cursor":
        connection.held = None
        connection.run("CLOSE ALL"), connection.run(f"BEGIN; DECLARE kept SCROLL CURSOR WITH HOLD FOR {texts[0]}"), time.sleep(random.random() * 0.1)
        rows = connection.rows(texts[1]) + (fetched := connection.rows("FETCH 1 FROM kept") + connection.rows("FETCH ALL FROM kept"))
        connection.run("COMMIT")
        connection.held = entry, fetched
    else:
        rows = connection.run_prepared(texts[0])[0][2] if way == "prepared" else [row for answer in connection.run("; ".join(texts)) for row in answer[2]]
    entry.update(rows=rows, warned=warnings(connection), position=(position := connection.run("SHOW tidemark.position; RESET ALL")[0][2][0][0]))
    wrong.extend([f"P38: {entry}"] * bool(at and position != at) + [f"P92: no row in {entry}"] * (not rows))
    if not at:
        wrong.extend([f"P18: {connection.last} came before {entry}"] * (position < connection.last and not entry["warned"]))
        connection.last = position
        positions.append(position)


def plan(connection, entry):
    owner = choice([connection.site, "G" if connection.site in world.group else connection.site])
    with contextlib.ExitStack() as stack:
        lookers = []
        for site in random.sample("ABC", 2):
            with contextlib.suppress(Error):
                lookers.append(stack.enter_context(contextlib.closing(world.connect(site))))
        n = int(connection.rows(f"UPDATE plans SET n = n + 1 WHERE o = '{owner}' RETURNING n")[0][0])
        entry.update(owner=owner, n=n, warned=warnings(connection), acknowledged=time.time())
        for looker in (it for it in lookers if it.site not in (world.group if owner == "G" else connection.site) and not is_named(it.site, entry["warned"])):
            seen = int(looker.rows(f"SELECT n FROM plans WHERE o = '{owner}'")[0][0])
            wrong.extend([f"P26: {looker.node} read {seen} with {warnings(looker)} after {entry}"] * (seen < n)), counts.update(["looks"])


def draw(connection, entry):
    for _ in range(choice([1, 1, 50])):
        value = connection.rows("SELECT nextval('s')")[0][0]
        wrong.extend([f"P89: {value} was shown to {drawn.get(value)} and to {entry}"] * (drawn.setdefault(value, mark := [entry]) is not mark))


def change_role(connection, entry, name, text, state):
    """`roles` has the states that the role may be in."""
    entry["steps"].append(step := [time.time(), text])
    try:
        connection.run(text)
    except Error as error:
        roles[name] |= {state} if error.code in (None, "40003") else set()
        raise
    roles[name] = {state}
    step += [time.time(), warnings(connection)]
    return step[-1]


def is_handing_over(connection, error):
    """From `fence` on, such a port gives 42501 for its own sake, whatever the role."""
    return connection.site == "B" and world.has_begun_handover and re.search("site B (may not write|has been retired)", str(error))


def hire(connection, entry):
    name, entry["steps"] = f"clerk{next(ids)}", []
    roles[name] = {None}
    named = change_role(connection, entry, name, f"CREATE ROLE {name} LOGIN PASSWORD 'first'; GRANT INSERT ON desk TO {name}", ("first", "t"))
    with contextlib.ExitStack() as stack:
        clerks = []
        for site in "ABC":
            with contextlib.suppress(Error):
                clerks.append(stack.enter_context(contextlib.closing(world.connect(site, login=f"{name}:first"))))
        def write(clerk):
            try:
                clerk.run(f"INSERT INTO desk VALUES ('{clerk.site}', {next(ids)})")
            except Error as error:
                return error
        for clerk in (it for it in clerks if not is_named(it.site, named)):
            if (error := write(clerk)) and error.code == "42501" and not is_handing_over(clerk, error):
                wrong.append(f"P77: {clerk.node} said {error} after {entry}")
        text, state = choice([(f"REVOKE INSERT ON desk FROM {name}", ("first", "f")), (f"REVOKE INSERT ON desk FROM {name}; DROP ROLE {name}", None),
                              (f"ALTER ROLE {name} PASSWORD 'second'; REVOKE ALL ON desk FROM {name}", ("second", "f"))])
        named = change_role(connection, entry, name, text, state)
        for clerk in (it for it in clerks if not is_named(it.site, named)):
            wrong.extend([f"P103: {clerk.node} took a write after {entry}"] * (not write(clerk))), counts.update(["revoked"])


def judge_roles():
    text = "SET tidemark.max_lag = 0; SELECT rolname, has_table_privilege(rolname, 'desk', 'INSERT') FROM pg_roles WHERE rolname LIKE 'clerk%'"
    # A change of the schema needs every site, so after it each has all earlier changes of roles.
    world.patiently("A", "COMMENT ON TABLE desk IS 'the end'")
    held = [(node, dict(world.patiently(node["name"][0], text, node))) for node in world.nodes() if node["name"][0] != "B"]
    wrong.extend(f"P77: {node['name']} has other roles than {held[0][0]['name']}" for node, rights in held if rights != held[0][1])
    for name, states in roles.items():
        node, rights = choice(held)
        passwords = [state[0] for state in states if state and state[1] == rights.get(name)]
        if not passwords:
            wrong.extend([f"P3, P4: {name} has {rights.get(name)}, and may have {states}"] * (name in rights or None not in states))
            continue
        try:
            world.connect(node["name"][0], node, f"{name}:{passwords[0]}").close()
        except Error as error:
            wrong.extend([f"P3: {name} cannot log in at {node['name']}: {error}"] * ("password" in str(error)))


def judge():
    entries = [entry for entry in world.history if isinstance(entry, dict)]
    placed = {int(id): position for owner in "ABC" for id, position in world.feed("marks", owner, "key->>'id', position")}
    made = sorted((placed[entry["mark"]], entry["generation"]) for entry in entries if entry.get("mark") in placed)
    wrong.extend([f"P128: the generations are {made}"] * ([g for _, g in made] != list(range(1, len(made) + 1))))
    for entry in (entry for entry in entries if "mark" in entry):
        is_unknown = entry.get("error", "").startswith(("None", "40003"))
        wrong.extend([f"P3, P4: {entry}"] * (not is_unknown and (entry["mark"] in placed) == ("error" in entry)))
    steps = {owner: [position for position, in world.feed("plans", owner, "position")][1:] for owner in "ABCG"}
    steps["generation"], oids, counts["generations"] = [position for position, _ in made][world.options.control:], {}, len(made)
    for entry in (entry for entry in entries if "position" in entry and not world.may_be_lost(entry["node"][0], entry["began"])):
        due = {subject: bisect.bisect(changes, entry["position"]) for subject, changes in steps.items()}
        for subject, number in entry["rows"]:
            is_right = int(number) == due[subject] if subject in due else subject == f"made{due['generation']}" and oids.setdefault(subject, number) == number
            wrong.extend([f"P16, P86, P100, P128: {due} was due for {entry}"] * (not is_right))
        if "complete" in entry and not entry["warned"]:
            owner, through = entry["complete"]
            wrong.extend([f"P39: {entry}"] * (due[owner] < bisect.bisect(steps[owner], through)))
        counts["reads"] += 1


with world.cluster(SCHEMA):
    for site, owner in "AA", "BB", "CC", "AG":
        world.connect(site).run(f"INSERT INTO plans VALUES ('{owner}', 0)")
    [world.patiently(node["name"][0], "SET tidemark.max_lag = 0; SELECT * FROM plans", node) for node in world.nodes()]
    for site in "ABC":
        world.spawn(serve, migrate, site, 2, ["40001", "42701", "42703", "42P01", "42P07"]), world.spawn(serve, plan, site, 0.1), world.spawn(serve, hire, site, 2)
        [world.spawn(serve, read, site, 0.05, ["40001"]) for _ in range(3)], world.spawn(serve, draw, site, 0.2)
    world.run(), judge(), judge_roles()
if not wrong and not all(counts[name] for name in ("generations", "reads", "looks", "revoked", "held cursors")):
    not_staged(world.summary())
verdict(wrong, world.summary())
