"""P6, P73, P74: two attempts of each request run at once, at any nodes, with statements that move a block to a newer snapshot.

Only a request's own attempts use its rows and its lock. So no attempt may see those rows, fail on them, or be denied that lock: it must hear of the other's commit.
Each request takes effect at most once, and both attempts are told the same position.
--control gives the two attempts different ids, and must end in DEFECT.
"""
import contextlib, itertools, random, threading, time
from random import choice
from common import not_staged, verdict
from pq import Error
from turmoil import REFUSALS, Turmoil

world, ids = Turmoil(__doc__, ["totals"]), itertools.count(1)
wrong, counts = world.wrong, world.counts


def statements(id, home, owner):
    other, own = choice("ABCG"), f"FROM marks WHERE o = '{home}' AND id = {id}"
    steps = ["SELECT 2 + 2", f"SELECT count(*) AS unseen {own}", f"DELETE FROM totals WHERE o = '{owner}' AND k = -1", f"SELECT k FROM totals WHERE o = '{owner}' AND k = 0 FOR UPDATE",
             f"SELECT k FROM totals WHERE o = '{other}' AND k = 0", f"SELECT pg_advisory_xact_lock({id})", f"SELECT pg_try_advisory_xact_lock({id}) AS granted", "SELECT nextval('s') > 0",
             "SET LOCAL tidemark.max_lag = 0; SELECT 2 + 3", f"SAVEPOINT p; DELETE {own}; ROLLBACK TO p", f"DECLARE c CURSOR FOR SELECT count(*) AS unseen {own}; FETCH c; CLOSE c"]
    changes = [f"CREATE TABLE t{id} (k int PRIMARY KEY)"] * (random.random() < 0.02)
    return [*random.sample(steps, random.randrange(1, 5)), *changes, f"SELECT count(*) AS unseen {own}", f"INSERT INTO marks VALUES ('{home}', {id})",
            f"UPDATE totals SET n = n + 1 WHERE o = '{owner}' AND k = 0"]


def attempt(request, number):
    request["attempts"].append(entry := dict(steps=[], sent=False))
    name = f"r{request['id']}" + f"-{number}" * world.options.control
    texts = ["BEGIN", *request["texts"], "COMMIT"]
    *early, last = texts if request["block"] else ["; ".join(texts)]
    try:
        with contextlib.closing(world.connect(request["home"])) as connection:
            entry["node"] = connection.node
            connection.run(f"SET statement_timeout = '5s'; SET lock_timeout = {choice([0, 5])}")
            connection.request_id = name
            for text in *early, last:
                time.sleep(choice([0, 0, 0, 0.01, 0.1]))
                entry["sent"] = text is last
                entry["steps"].append([time.time(), answers := connection.run(text), time.time()])
                if any((columns, rows) in ((["unseen"], [["1"]]), (["granted"], [["f"]])) for _, columns, rows in answers):
                    wrong.append(f"P74: an attempt met the other in {request}")
            entry["committed"] = True
            entry["position"] = connection.rows("SHOW tidemark.position")[0][0]
    except Error as error:
        entry.update(code=error.code, error=str(error)[:200], failed=time.time()), counts.update([error.code])
        wrong.extend([f"P6, P74: {error} in {request}"] * (error.code not in REFUSALS | {"55T05"} | ({"40001"} if request["block"] else set())))


def client(home):
    while not world.stopping.wait(random.random() * 0.05):
        id, owner = next(ids), choice([home, "G" if home in world.group else home])
        world.history.append(request := dict(id=id, home=home, owner=owner, texts=statements(id, home, owner), block=random.random() < 0.8, attempts=[]))
        threads = [threading.Thread(target=attempt, args=(request, number)) for number in range(2)]
        [thread.start() for thread in threads], [thread.join() for thread in threads]


def judge():
    placed = {int(id): position for owner in "ABC" for id, position in world.feed("marks", owner, "key->>'id', position")}
    requests = [entry for entry in world.history if isinstance(entry, dict)]
    for request in requests:
        attempts, position = request["attempts"], placed.get(request["id"])
        told = [it.get("position") or it["error"] for it in attempts if "position" in it or it.get("code") == "55T05"]
        wrong.extend([f"P1, P74: {request} is at {position}"] * any(not position or position not in text for text in told))
        wrong.extend([f"P4: {request} took effect"] * bool(position and not any("committed" in it or it["sent"] and it["code"] in (None, "40003") for it in attempts)))
        counts["committed"] += bool(position)
    for owner in "ABCG":
        total, = world.patiently(owner.replace("G", "A"), f"SET tidemark.max_lag = 0; SELECT n FROM totals WHERE o = '{owner}'")[0]
        due = sum(request["owner"] == owner and request["id"] in placed for request in requests)
        wrong.extend([f"P73: {owner} counts {total} for {due} requests"] * (int(total) != due))


assert not world.options.lose, "a lost port's ids are lost with it"
with world.cluster("CREATE TABLE totals (o text, k int, n int, PRIMARY KEY (o, k)); CREATE SEQUENCE s"):
    for site, owner in "AA", "BB", "CC", "AG":
        world.connect(site).run(f"INSERT INTO totals VALUES ('{owner}', 0, 0)")
    [world.spawn(client, site) for site in "ABC" * 3], world.run(), judge()
if not wrong and not counts["55T05"]:
    not_staged(world.summary())
verdict(wrong, world.summary())
