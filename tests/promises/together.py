"""together.py [NAME=VALUE]...: bookings in every form beside faults, `apply`, DDL and backups. DEFAULTS has the names.

Calls, blocks, windows, counters, busy columns, MERGE and forwarded writes sell the same few voyages. Each has a request id, is repeated
at any port, and now and then twice at once. A slot at each port follows the voyages. The record is judged against the owners' feeds: P178 to P183, and P192.
With bystanders=17 that many small ports hold copies too, so there are many sites, and on a full machine the leaders work in cycles: P197.
With control=1 counters' numbers are judged as exact and freshness is waived, and the check must fail.
"""

import bisect
import collections
import contextlib
import itertools
import json
import random
import sys
import time
from functools import partial
from pathlib import Path

import psycopg2
from _limits import must, patiently
from defaults import cluster, tidemark, verdict
from follower import Follower
from mishaps import KINDS, any_node, at_once, strike

DEFAULTS = {
    "seconds": 60,
    "outages": "refuse",
    "round_trip": 30,
    "clients": 4,
    "calm": 3,
    "control": 0,
    "triggers": 1,
    "slots": 1,
    "bystanders": 0,
    "faults": KINDS,
}
GIVEN = DEFAULTS | {name: int(value) if value.isdigit() else value for name, value in (it.split("=") for it in sys.argv[1:])}
SITES, VOYAGES, SEATS = "ABC", 3, 100_000
FORMS = ["call", "call", "orm", "locking", "savepoint", "merge", "counted", "counted_locking", "busy", "busy_then_definer"]
FINAL = ("sold", "sold out", "55T05", "55T06")
PASSING = ("40001", "40003", "55T01", "55T02", "53T01", "57014", "57P01", "57P03", "lost")
SCHEMA = """
CREATE TYPE stage AS ENUM ('held', 'booked');
CREATE TABLE sailings (port text, k int, free int NOT NULL CHECK (free >= 0), PRIMARY KEY (port, k));
CREATE TABLE berths (port text, k int, plan int NOT NULL, PRIMARY KEY (port, k));
CREATE TABLE bookings (port text, n bigserial, id text, k int, plan int, own_free int, their_free int, stage stage DEFAULT 'held',
    PRIMARY KEY (port, n));
CREATE TABLE audit (port text, n bigserial, id text, PRIMARY KEY (port, n));
CREATE FUNCTION free_at(p text, x int) RETURNS int SECURITY DEFINER LANGUAGE sql
    AS 'SELECT free FROM sailings WHERE port = p AND k = x';
CREATE FUNCTION sell(o text, x int, p text, i text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    IF NOT EXISTS (SELECT FROM sailings WHERE port = p AND k = x AND free > 0) THEN RETURN 'sold out'; END IF;
    UPDATE sailings SET free = free - 1 WHERE port = o AND k = x AND free > 0;
    IF NOT FOUND THEN RETURN 'sold out'; END IF;
    INSERT INTO bookings (port, id, k, plan) SELECT o, i, x, plan FROM berths WHERE port = p AND k = 0;
    RETURN 'sold';
END $$;"""
TRIGGER = """
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO audit (port, id) VALUES (NEW.port, NEW.id);
    RETURN NULL;
END $$;
CREATE TRIGGER note AFTER INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION note()"""
requests, wrong, counts, numbers = [], [], collections.Counter(), itertools.count()
replans, restocked = {it: [(0, 0)] for it in SITES}, collections.Counter()


def file(more_copies=""):
    small = [f"S{n}" for n in range(GIVEN["bystanders"])]
    holders = {it: [other for other in SITES if other != it] + small[n::3] for n, it in enumerate(SITES)}
    everywhere = "".join(f"{it} = {json.dumps(holders[it])}\n" for it in SITES)
    trip, waiver = GIVEN["round_trip"], 'allow_stale = ["sailings", "berths"]' * GIVEN["control"]
    names = [*SITES, *small]
    nodes = "".join(f"sites.{it} = {1 if it in small else 3}\n" for it in names)
    links = "".join(f"links.{one}.{other} = {trip}\n" for one, other in itertools.combinations(names, 2))
    return (
        f"{nodes}{links}"
        f"[copies.sailings]\n{everywhere}[copies.berths]\n{everywhere}[copies.bookings]\n{more_copies}"
        f'[accepts_writes]\n{everywhere}[settings]\noutages = "{GIVEN["outages"]}"\n{waiver}\n'
    )


def ask(connection, text, *values):
    cursor = connection.cursor()
    cursor.execute(text, values or None)
    return cursor.fetchall()[0][0] if cursor.description else None


def book(connection, id, form, owner, partner, k, **_):
    if form == "call":
        return ask(connection, "SELECT sell(%s, %s, %s, %s), tidemark.request_id(%s)", owner, k, partner, id, id)
    setting = {"counted": "counters", "busy": "busy_columns"}.get(form.split("_")[0])
    ask(connection, "BEGIN" + f"; SET LOCAL tidemark.{setting} = 'sailings.free'" * bool(setting))
    ask(connection, "SELECT tidemark.request_id(%s)", id)
    plan = ask(connection, "SELECT plan FROM berths WHERE port = %s AND k = 0", partner)
    look = "SELECT free FROM sailings WHERE port = %s AND k = %s"
    theirs = ask(connection, look, partner, k)
    if form == "busy_then_definer":
        theirs = ask(connection, "SELECT free_at(%s, %s)", partner, k)
    own = ask(connection, look + " FOR UPDATE" * form.endswith("locking"), owner, k)
    if not (own and theirs):
        return ask(connection, "COMMIT") or "sold out"
    if form == "savepoint":
        ask(connection, "SAVEPOINT s"), ask(connection, "UPDATE sailings SET free = 0 WHERE port = %s AND k = %s", owner, k)
        ask(connection, "ROLLBACK TO s")
    write = "UPDATE sailings SET free = %s WHERE port = %s AND k = %s"
    merge = "MERGE INTO sailings USING (SELECT %s AS n) s ON port = %s AND k = %s WHEN MATCHED THEN UPDATE SET free = n"
    ask(connection, merge if form == "merge" else write, own - 1, owner, k)
    shown = (None, None) if setting == "counters" and not GIVEN["control"] else (own, theirs)
    insert = "INSERT INTO bookings (port, id, k, plan, own_free, their_free, stage) VALUES (%s, %s, %s, %s, %s, %s, 'booked')"
    ask(connection, insert, owner, id, k, plan, *shown)
    return ask(connection, "COMMIT") or "sold"


def insist(request, site, connections):
    while time.time() < end + 60:
        if site not in connections or connections[site].closed:
            connections[site] = any_node(sites[site])
        request["attempts"].append(attempt := {"began": time.time(), "site": site})
        try:
            outcome = book(connections[site], **request)
        except psycopg2.Error as error:
            outcome = error.pgcode or "lost"
            with contextlib.suppress(psycopg2.Error):
                ask(connections[site], "ROLLBACK")
        attempt |= {"outcome": outcome, "ended": time.time()}
        counts[outcome + " elsewhere" * (site != request["owner"])] += 1
        if outcome not in PASSING:
            break
        if outcome != "40001":
            connections[site].close(), time.sleep(0.2)
        site = random.choice(SITES) if random.random() < 0.3 else site
    if outcome not in FINAL:
        wrong.append(("no final answer", request))


def client(site):
    connections, others = {}, {}
    while time.time() < end:
        owner = random.choice([site, random.choice(SITES)])
        partner, k = random.choice([it for it in SITES if it != owner]), random.randrange(VOYAGES)
        request = {"id": f"r{next(numbers)}", "form": random.choice(FORMS), "owner": owner, "partner": partner, "k": k}
        requests.append(request := request | {"attempts": []})
        tries = [connections, others][: 1 + (random.random() < 0.15)]
        at_once(wrong, *[lambda it=it, request=request: insist(request, site, it) for it in tries])
        time.sleep(random.random() / 10)


def planner(site):
    """Voyage 0 gets one seat at a time, so it keeps selling out."""
    for plan in itertools.takewhile(lambda _: time.time() < end, itertools.count(1)):
        replan = f"SET tidemark.request_id = 'p{site}{plan}'; UPDATE berths SET plan = {plan} WHERE port = '{site}' AND k = 0"
        assert patiently(sites[random.choice(SITES)], replan, 90) == 1, "no replan"
        replans[site].append((time.time(), plan))
        restock = f"SET tidemark.request_id = '{site}{plan}'; UPDATE sailings SET free = free + 1 WHERE port = '{site}' AND k = 0"
        assert patiently(sites[site], restock, 90) == 1, "no restock"
        restocked[site] += 1
        time.sleep(0.7)


def operator():
    for step in itertools.takewhile(lambda _: time.time() < end - 8, itertools.count(1)):
        time.sleep(5)
        if step % 3 == 1:
            (path := Path(folder).with_name("next.toml")).write_text(file('A = ["B"]\n' * (step % 2)))
            counts["apply"] += not tidemark(folder, "apply", path, "--timeout", "40").returncode
        elif step % 3 == 2:
            counts["backup"] += not tidemark(folder, "backup", Path(folder).with_name(f"backup-{step}")).returncode
        else:
            change = f"ALTER TABLE sailings ADD c{step} int; ALTER TYPE stage ADD VALUE 'x{step}' BEFORE 'booked'"
            counts["DDL"] += patiently(sites["A"], change) == -1


def nemesis():
    counts["faults"] = strike(folder, {it: sites[it] for it in SITES}, GIVEN["faults"], GIVEN["calm"], end)


def latest(site, query):
    return patiently(sites[site], f"SET tidemark.max_lag = 0; {query}", 60)


def judge():
    def feed(table, site):
        return latest(site, f"SELECT position, new_row FROM tidemark.changes('{table}', '{site}', 0, 1000000)")

    def before(position, *row):
        return values[row][bisect.bisect_left(values[row], (position, -1)) - 1][1]

    def require(is_so, what, *details):
        wrong.extend([(what, *details)] * (not is_so))

    values, made, answered = collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list)
    for site, (table, column) in itertools.product(SITES, [("sailings", "free"), ("berths", "plan")]):
        for position, row in feed(table, site):
            values[table, site, row["k"]].append((position, row[column]))
    for site in SITES:
        for position, row in (bookings := feed("bookings", site)):
            made[row["id"]].append((position, row))
        for k, free in latest(site, f"SELECT k, free FROM sailings WHERE port = '{site}'"):
            sold = sum(row["k"] == k for _, row in bookings)
            require(free + sold == (SEATS if k else restocked[site]), "the seats do not add up", site, k)
        noted = sorted(it for (it,) in latest(site, f"SELECT id FROM audit WHERE port = '{site}'"))
        require(noted == sorted(row["id"] for _, row in bookings) * GIVEN["triggers"], "a trigger did not fire once", site)
    for request in requests:
        outcomes, rows = {it["outcome"] for it in request["attempts"]}, made[request["id"]]
        is_possible = outcomes & {"sold", "lost", "40003"} and "sold out" not in outcomes
        require(len(rows) == 1 and is_possible or not rows and "sold" not in outcomes, "not the effect that was told", request)
        for attempt, (position, _) in itertools.product(request["attempts"], rows):
            answered[request["owner"]] += [(attempt["ended"], position, request["k"])] * (attempt["outcome"] == "sold")
    for request in requests:
        owner, partner, k = request["owner"], request["partner"], request["k"]
        began = [it["began"] for it in request["attempts"] if it["outcome"] in ("sold", "lost", "40003")]
        for position, row in made[request["id"]][: bool(began)]:
            own, theirs = before(position, "sailings", owner, k), before(position, "sailings", partner, k)
            require((position, own - 1) in values["sailings", owner, k] and theirs > 0, "it had no seat to sell", request)
            is_true = row["own_free"] in (None, own) and row["their_free"] in (None, theirs)
            require(is_true and row["plan"] == before(position, "berths", partner, 0), "not serializable", request, row)
            require(all(plan <= row["plan"] for at, plan in replans[partner] if at < min(began)), "a stale plan", request)
            require(all(other <= position for at, other, _ in answered[owner] if at < min(began)), "before its site", request)
            missed = [other for at, other, voyage in answered[partner] if at < min(began) and voyage == k and other > position]
            is_exact = row["their_free"] is not None and request["form"] != "busy"
            must_see = [it for it in missed if is_exact or (it, 0) in values["sailings", partner, k]]
            require(not must_see, "a stale sailing", request)


with cluster(file(), "--memory", "128") as (folder, sites):
    assert patiently(sites["A"], SCHEMA + TRIGGER * GIVEN["triggers"], 60) == -1
    for site in SITES:
        seats = f"SELECT '{site}', k, least(k, 1) * {SEATS} FROM generate_series(0, {VOYAGES - 1}) k"
        assert latest(site, f"INSERT INTO sailings {seats}; INSERT INTO berths VALUES ('{site}', 0, 0)") == 1
    time.sleep(2)
    end, jobs = time.time() + GIVEN["seconds"], [planner] + [client] * GIVEN["clients"]
    published = {"sailings": ["port", "k", "free"], "berths": ["port", "k", "plan"]}
    followers = {it: Follower(it.lower(), published, partial(any_node, sites[it])) for it in SITES * GIVEN["slots"]}
    assert not followers or patiently(sites["A"], "CREATE PUBLICATION everything FOR TABLE sailings, berths") == -1
    following = [partial(it.follow, lambda: time.time() > end) for it in followers.values()]
    at_once(wrong, nemesis, operator, *following, *[partial(job, site) for job in jobs for site in SITES])
    for follower in followers.values():
        changes = "SELECT '{0}', position, op, key, new_row FROM tidemark.changes('{0}', '{1}', 0, 1000000)"
        wrong += follower.judge([row for table in published for it in SITES for row in latest(it, changes.format(table, it))])
        counts["replicated"] += len(follower.transactions)
    judge(), must(folder, "check")
kinds = collections.Counter(it[0] for it in wrong)
verdict(bool(wrong), f"{len(requests)} requests, {dict(sorted(counts.items()))}; {dict(kinds)} {str(wrong[:2])[:1500]}")
