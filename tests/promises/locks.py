"""P4, P90, P137, P138: advisory locks of every kind, taken and given up in every way, on connections that outlive their errors.

A holder reads a counter and writes it in separate transactions, so only the lock keeps it right. In position order no two holders' writes may interleave,
unless both locks are shared. A session must hold just what it was told. Now and then all clients rest with their connections open, and every lock must come free.
--control takes some locks under another key, and must end in DEFECT.
"""
import collections, contextlib, itertools, random, threading, time
from random import choice
from common import not_staged, verdict
from pq import Error
from turmoil import REFUSALS, Turmoil

world, ids, resting, busy = Turmoil(__doc__, ["guarded"]), itertools.count(1), threading.Event(), set()
wrong, counts, KEYS = world.wrong, world.counts, range(3)


def send(connection, hold, text):
    hold["steps"].append(step := [time.time(), text])
    connection.notices.clear()
    try:
        answers = connection.run(text)
        step += [time.time(), [answer[2] for answer in answers], list(connection.notices)]
        return answers
    except Error as error:
        step += [time.time(), [answer[2] for answer in error.answers], str(error)[:200]]
        counts[error.code] += 1
        wrong.extend([f"P51: {hold}"] * (error.code not in REFUSALS | {"22012", "40001", "40P01", "55P03"}))
        raise


def mark(hold, **facts):
    hold["marks"].append(dict(id=(id := next(ids)), **facts))
    return f"INSERT INTO marks VALUES ('{hold['site']}', {id})"


def write(connection, hold, text):
    """Its last mark is in `text`, or in the block that `text` commits."""
    try:
        send(connection, hold, text)
        hold["marks"][-1]["fate"] = "committed"
    except Error as error:
        hold["marks"][-1]["fate"] = "unknown" if error.code in (None, "40003") else "refused"
        raise


def work(connection, hold):
    """Reads the counter, and returns the write that rests on it."""
    where = f"WHERE o = '{hold['owner']}' AND site = '{hold['site']}' AND k = {hold['key']}"
    seen = int(send(connection, hold, f"SELECT n FROM guarded {where}")[0][2][0][0])
    if any("WARNING" in notice for notice in connection.notices):
        return mark(hold)
    time.sleep(random.random() * 0.03)
    return mark(hold, seen=seen) + f"; UPDATE guarded SET n = {seen + 1} {where}" * (not hold["shared"])


def taking(hold, scope):
    key = hold["key"] + 10 * (world.options.control and random.random() < 0.2)
    return f"SELECT pg_{choice(['', '', 'try_'])}advisory_{scope}lock{hold['shared']}({key}) AS taken"


def is_taken(answers):
    return any(columns == ["taken"] and rows != [["f"]] for _, columns, rows in answers)


def in_session(connection, hold):
    take, release, other = taking(hold, ""), f"SELECT pg_advisory_unlock{hold['shared']}({hold['key']})", f"SELECT pg_advisory_xact_lock({choice(KEYS)})"
    texts = choice([[take], [take], [f"SET tidemark.request_id = 'r{next(ids)}'; {take}"], ["BEGIN", take, "ROLLBACK"], [f"BEGIN; SAVEPOINT p; {take}; ROLLBACK TO p; COMMIT"],
                    [f"{take}; SELECT 1 / (random() * 0)::int"], ["BEGIN", other, take, "COMMIT"], [f"{take}; {mark(hold, idle=True)}"]])
    answers = []
    try:
        for text in texts:
            answers += send(connection, hold, text)
    except Error as error:
        answers += error.answers
        if not error.code:
            raise
        connection.in_block() and send(connection, hold, "ROLLBACK")
    send(connection, hold, "RESET ALL")
    if not is_taken(answers):
        if random.random() < 0.3:
            wrong.extend([f"P90: it held a lock that it was not given: {hold}"] * (send(connection, hold, release)[0][2] == [["t"]]))
        return
    connection.holds = True
    write(connection, hold, mark(hold))
    text, ending = work(connection, hold), choice(["apart"] * 3 + ["along", "first", "all", "hang up"])
    write(connection, hold, {"along": f"{text}; {release}", "first": f"{release}; {text}"}.get(ending, text))
    if ending == "apart":
        wrong.extend([f"P90: it did not hold the lock that it was given: {hold}"] * (send(connection, hold, release)[0][2] != [["t"]] and not world.options.control))
    elif ending == "all":
        send(connection, hold, choice(["SELECT pg_advisory_unlock_all()", "DISCARD ALL"]))
    elif ending == "hang up":
        raise Error(None, "hung up")
    connection.holds = world.options.control


def in_block(connection, hold):
    send(connection, hold, "BEGIN")
    if random.random() < 0.3:
        send(connection, hold, f"SAVEPOINT p; SELECT pg_advisory_xact_lock({choice(KEYS)})"), send(connection, hold, "ROLLBACK TO p")
    if not is_taken(send(connection, hold, taking(hold, "xact_"))):
        return send(connection, hold, "ROLLBACK")
    if random.random() < 0.2:
        send(connection, hold, f"SELECT pg_advisory_xact_lock({choice(KEYS)})")
    if random.random() < 0.05:
        send(connection, hold, f"COMMENT ON TABLE guarded IS '{next(ids)}'")
    text = work(connection, hold)
    hold["marks"][-1]["fate"] = "refused"
    if random.random() < 0.5:
        return write(connection, hold, f"{text}; COMMIT")
    send(connection, hold, text)
    write(connection, hold, "COMMIT") if random.random() < 0.8 else send(connection, hold, "ROLLBACK")


def tidy(connection, hold):
    """Gives up only what its client knows of, so that a lock which it was never told of stays and is found."""
    try:
        connection.in_block() and send(connection, hold, "ROLLBACK")
        if connection.holds:
            send(connection, hold, "RESET ALL"), send(connection, hold, "SELECT pg_advisory_unlock_all()")
        connection.holds = False
        return connection
    except Error:
        connection.close()


def client(home):
    connection, me = None, object()
    while not world.stopping.wait(random.random() * 0.05):
        busy.add(me)
        if not resting.is_set():
            key = choice(KEYS)
            hold = dict(key=key, shared=choice(["", "", "_shared"]), steps=[], marks=[])
            try:
                if not connection or connection.site in world.heirs:
                    connection = connection and connection.close()
                    connection = world.connect(home)
                    connection.holds = False
                hold.update(site=connection.site, node=connection.node, owner="G" if key == 0 and connection.site in world.group else connection.site)
                world.history.append(hold)
                send(connection, hold, f"RESET ALL; SET {choice(['statement', 'lock'])}_timeout = {choice([3000] * 3 + [random.randrange(1, 10), random.randrange(1, 100)])}")
                choice([in_session, in_session, in_block])(connection, hold)
                connection = tidy(connection, hold)
            except Error as error:
                connection = connection and (tidy(connection, hold) if error.code else connection.close())
        busy.discard(me)


def rest():
    while not world.stopping.wait(15):
        with world.striking:
            resting.set()
            while busy:
                time.sleep(0.05)
            for site, key in itertools.product(list(world.struck), KEYS):
                try:
                    world.patiently(site, f"SET lock_timeout = '1s'; SELECT pg_advisory_xact_lock({key})", limit=40)
                except Error as error:
                    wrong.append(f"P90: nobody holds {key} at {site} at {time.time()}, and it does not come free: {error}")
            resting.clear(), counts.update(["rests"])


def judge():
    placed = {int(id): position for owner in "ABC" for id, position in world.feed("marks", owner, "key->>'id', position")}
    writes = collections.defaultdict(list)
    for hold in (entry for entry in world.history if isinstance(entry, dict)):
        may_be_lost = world.may_be_lost(hold["site"], hold["steps"][-1][0])
        for it in hold["marks"]:
            it["position"] = placed.get(it["id"])
            wrong.extend([f"P1, P4: {it} of {hold}"] * (it.get("fate") == ("refused" if it["position"] else "committed") and (bool(it["position"]) or not may_be_lost)))
        made = [it for it in hold["marks"] if it["position"] and "idle" not in it]
        writes[hold["site"], hold["key"], hold["owner"]] += [(it["position"], it, it is made[-1], hold) for it in made]
    for (site, key, owner), made in writes.items():
        n, holders = 0, {}
        for _, it, is_last, hold in sorted(made, key=lambda write: write[0]):
            wrong.extend(f"P90: {hold} wrote within {other}" for other in holders.values() if other is not hold and not (other["shared"] and hold["shared"]))
            holders[id(hold)] = hold
            if is_last:
                del holders[id(hold)]
            if "seen" in it:
                wrong.extend([f"P137: the counter was {n} for {hold}"] * (it["seen"] != n))
                n, counts["turns"] = it["seen"] + (not hold["shared"]), counts["turns"] + 1
        stored = world.patiently(site, f"SET tidemark.max_lag = 0; SELECT n FROM guarded WHERE o = '{owner}' AND site = '{site}' AND k = {key}")
        wrong.extend([f"P1: {site} counts {stored} for {key}, not {n}"] * (stored != [[str(n)]]))


with world.cluster("CREATE TABLE guarded (o text, site text, k int, n int, PRIMARY KEY (o, site, k))"):
    for site in "ABC":
        world.connect(site).run(f"INSERT INTO guarded SELECT CASE WHEN k = 0 AND {site in world.group} THEN 'G' ELSE '{site}' END, '{site}', k, 0 FROM generate_series(0, 2) k")
    [world.spawn(client, site) for site in "ABC" * 5], world.spawn(rest)
    world.run(long_pauses=True), judge()
if not wrong and not (counts["turns"] and counts["rests"]):
    not_staged(world.summary())
verdict(wrong, world.summary())
