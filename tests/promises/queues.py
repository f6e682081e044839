"""queues.py [NAME=VALUE]...: job queues and notifications beside faults, forwarding, request ids and DDL. DEFAULTS has the names.

Workers at every port claim any port's jobs with SKIP LOCKED or NOWAIT, and end in every way. Listeners follow the new jobs: P190, P191.
With control=1 the workers use a plain read, and a listener drops a notification. The check must fail.
"""

import collections
import contextlib
import itertools
import random
import select
import sys
import time
from functools import partial

import psycopg2
from _limits import becomes, must, patiently
from defaults import cluster, sql, verdict
from mishaps import KINDS, any_node, at_once, strike

DEFAULTS = {"seconds": 50, "outages": "refuse", "workers": 3, "calm": 3, "control": 0, "ddl": 1, "faults": KINDS}
GIVEN = DEFAULTS | {name: int(value) if value.isdigit() else value for name, value in (it.split("=") for it in sys.argv[1:])}
SITES = "ABC"
FILE = f"""
sites = {{ A = 3, B = 3, C = 3 }}
links = {{ A = {{ B = 30, C = 30 }}, B = {{ C = 30 }} }}
copies.jobs = {{ A = ["B"], B = ["C"], C = ["A"] }}
accepts_writes = {{ "*" = ["*"] }}
settings.outages = "{GIVEN["outages"]}"
"""
SCHEMA = """
CREATE TABLE jobs (port text, id int, done_by int, PRIMARY KEY (port, id));
CREATE INDEX ON jobs (port, id) WHERE done_by IS NULL;
CREATE TABLE marks (port text, try int, step text, PRIMARY KEY (port, try, step));
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM pg_notify('jobs', NEW.id::text);
    RETURN NULL;
END $$;
CREATE TRIGGER announce AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION announce()"""
FORMS = ["finish", "finish", "write_first", "look", "look", "savepoint", "rollback", "hang_up", "one_piece", "nowait"]
PASSING = ("40001", "40003", "55P03", "55T01", "55T02", "53T01", "57014", "57P01", "57P03", "lost")
NEXT = "SELECT id FROM jobs WHERE port = '{}' AND done_by IS NULL ORDER BY id LIMIT 1"
SKIP = "" if GIVEN["control"] else " FOR UPDATE SKIP LOCKED"
forms = {}
tries, added, hearings, wrong, counts, numbers = [], {}, [], [], collections.Counter(), itertools.count(1)


def require(is_so, what, *details):
    wrong.extend([(what, *details)] * (not is_so))


def keep_going(site, step):
    """Calls `step` with a connection, and with a new one after an error."""
    while time.time() < end:
        with contextlib.closing(any_node(sites[site])) as connection:
            try:
                while time.time() < end and not connection.closed:
                    step(site, connection)
            except psycopg2.Error as error:
                counts[code := error.pgcode or "lost"] += 1
                is_calm = not (GIVEN["faults"] or GIVEN["ddl"] or forms.get(connection) == "savepoint")
                require(code in (["55P03"] if is_calm else PASSING), "an error without cause", str(error))
                time.sleep(0.05)


def produce(site, connection):
    owner, id, is_undone = random.choice(SITES), next(numbers), random.random() < 0.2
    added[id], insert = time.time(), f"INSERT INTO jobs VALUES ('{owner}', {id})"
    for _ in range(random.choice([1, 1, 2])):
        sql(connection, f"BEGIN; {insert}; ROLLBACK" if is_undone else f"SET tidemark.request_id = 'j{id}'; {insert}")
    time.sleep(0.02)


def work(site, connection):
    owner, number, form = random.choice([site, site, random.choice(SITES)]), next(numbers), random.choice(FORMS)
    tries.append(it := {"number": number, "owner": owner, "site": site, "form": form, "job": None, "outcome": "failed"})
    forms[connection] = form
    claim, mark = NEXT.format(owner) + SKIP, f"INSERT INTO marks VALUES ('{owner}', {number}, '{{}}')"
    finish = f"UPDATE jobs SET done_by = {number} WHERE port = '{owner}' AND id = ({{}}) RETURNING id"
    time.sleep(0.02)
    if form == "one_piece":
        it["outcome"] = "unknown"
        it |= {"job": (sql(connection, finish.format(claim)) or [[None]])[0][0], "outcome": "committed"}
        return
    sql(connection, "BEGIN" + f"; SET LOCAL tidemark.request_id = 'w{number}'" * (number % 2))
    if form == "write_first":
        sql(connection, mark.format("before"))
    elif form == "savepoint":
        sql(connection, "SAVEPOINT s"), sql(connection, mark.format("undone")), sql(connection, claim)
        sql(connection, "ROLLBACK TO s")
    if not (rows := sql(connection, claim.replace("SKIP LOCKED", "NOWAIT") if form == "nowait" else claim)):
        return sql(connection, "ROLLBACK")
    it |= {"job": rows[0][0], "held_from": time.time()}
    time.sleep(random.random() / 20), sql(connection, mark.format("after"))
    if form != "look":
        sql(connection, finish.format(it["job"]))
    if form in ("rollback", "hang_up"):
        return connection.close() if form == "hang_up" else sql(connection, "ROLLBACK")
    it |= {"held_until": time.time(), "outcome": "unknown"}
    try:
        sql(connection, "COMMIT")
    except psycopg2.Error as error:
        it["outcome"] = "unknown" if error.pgcode in (None, "40003") else "failed"
        raise
    it["outcome"] = "committed"


def listen(site, connection):
    sql(connection, "LISTEN jobs")
    hearings.append(it := {"site": site, "from": time.time(), "heard": []})
    until = min(time.time() + random.uniform(3, 20), end + 3)
    while time.time() < until:
        select.select([connection], [], [], 0.2), connection.poll()
        while connection.notifies:
            it["heard"] += [id := int(connection.notifies.pop(0).payload)] * (not GIVEN["control"] or random.random() < 0.9)
            if random.random() < 0.2:
                is_there = sql(connection, f"SELECT 1 FROM jobs WHERE port = '{site}' AND id = {id}")
                require(is_there or connection.notices, "a notification came before its row", site, id)
    connection.close()


def alter():
    for step in itertools.takewhile(lambda _: GIVEN["ddl"] and time.time() < end - 8, itertools.count()):
        time.sleep(6)
        change = [f"ALTER TABLE jobs ADD c{step} int", f"CREATE INDEX i{step} ON jobs (port, done_by)"][step % 2]
        counts["DDL"] += patiently(sites["A"], change) == -1


def latest(site, query):
    return patiently(sites[site], f"SET tidemark.max_lag = 0; {query}", 60)


def judge(site):
    feed = latest(site, f"SELECT op, new_row FROM tidemark.changes('jobs', '{site}', 0, 1000000)")
    order, finishers = [row["id"] for op, row in feed if op == "insert"], collections.defaultdict(list)
    for op, row in feed:
        finishers[row["id"]] += [row["done_by"]] * (op == "update")
    require(all(len(it) <= 1 for it in finishers.values()), "a job was finished twice", site)
    marks, held = collections.defaultdict(set), collections.defaultdict(list)
    for number, step in latest(site, f"SELECT try, step FROM marks WHERE port = '{site}'"):
        marks[number].add(step)
    for it in (it for it in tries if it["owner"] == site):
        has_finished, steps = it["number"] in finishers.get(it["job"], []), marks[it["number"]]
        if it["form"] == "one_piece":
            require(it["job"] is None or has_finished, "an acknowledged job is lost", it)
            continue
        all_steps = {"after", "before"} if it["form"] == "write_first" else {"after"}
        allowed = {"committed": [all_steps], "failed": [set()], "unknown": [all_steps, set()]}[it["outcome"]]
        require(
            steps in allowed and has_finished == (bool(steps) and it["form"] != "look"), "not the effect that was told", it, steps
        )
        held[it["job"]] += [it] * bool(steps)
        counts["claims committed"] += bool(steps)
    for one, other in (pair for all_of_job in held.values() for pair in itertools.combinations(all_of_job, 2)):
        is_apart = one["held_until"] < other["held_from"] or other["held_until"] < one["held_from"]
        require(is_apart, "two claims that overlap have both committed", one, other)
    for it in (it for it in hearings if it["site"] == site and it["heard"]):
        first = order.index(it["heard"][0]) if it["heard"][0] in order else 0
        require(
            it["heard"] == order[first : first + len(it["heard"])], "not the commits in their order", it["site"], it["heard"][:9]
        )
        require(all(added[id] < it["from"] for id in order[:first]), "a listener missed its first notification", it["site"])
        counts["heard"] += len(it["heard"])
    todo = f"SELECT count(*) FROM (SELECT FROM jobs WHERE port = '{site}' AND done_by IS NULL{{}}) it"
    require(
        becomes(lambda: latest(site, todo.format(SKIP)) == latest(site, todo.format("")), 40), "a claim is left for ever", site
    )


def nemesis():
    counts["faults"] = strike(folder, sites, GIVEN["faults"], GIVEN["calm"], end)


with cluster(FILE, "--memory", "128") as (folder, sites):
    assert patiently(sites["A"], SCHEMA, 60) == -1
    time.sleep(1)
    end, steps = time.time() + GIVEN["seconds"], [produce, listen, listen] + [work] * GIVEN["workers"]
    at_once(wrong, nemesis, alter, *[partial(keep_going, site, step) for step in steps for site in SITES])
    at_once(wrong, *[partial(judge, site) for site in SITES]), must(folder, "check")
kinds = collections.Counter(it[0] for it in wrong)
examples = list({it[0]: it for it in wrong}.values())
verdict(bool(wrong), f"{len(tries)} tries, {dict(sorted(counts.items()))}; {dict(kinds)} {str(examples)[:2500]}")
