"""Migrations among writes at all sites, under faults. All that commits is replayed on PostgreSQL in position order, and every answer must match.

Beside that: request ids, a sequence, an advisory lock, grants, and backups, of which the last is restored. With --reshape a port is added and another
retired meanwhile. With --lose a port is cut off for good in mid-migration, and retired. With --storm faults are short, and aimed at migrations.
The record goes to PREFIX.jsonl, and after a failure the nodes' logs to PREFIX.logs.
"""
import argparse, collections, contextlib, importlib, itertools, json, random, shutil, subprocess, threading, time
from common import BIN, cluster, tidemark, verdict
from ledger import endpoints, fault, strike, wait_for_voters
from mixed_load import HOMES, OWNED, cluster_file
from pq import Connection, Error, postgres

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seconds", type=int), parser.add_argument("prefix")
parser.add_argument("--lanes", default="off"), parser.add_argument("--load", default="mixed_load", help="the module that has the statements")
for flag in "--reshape", "--lose", "--storm", "--calm":
    parser.add_argument(flag, action="store_true")
options = parser.parse_args()
load = importlib.import_module(options.load)
SCHEMA, transaction = load.SCHEMA, load.transaction
ids, history, wrong, counts, drawn, turns, backups, story = itertools.count(1), [], [], collections.Counter(), [], [], [], []
stopping, route, struck, threads, UNKNOWN = threading.Event(), {}, list("ABC"), [], (None, "40003", "57P01")
migrating, lost = collections.defaultdict(threading.Event), []
threading.excepthook = lambda failure: wrong.append(f"the check itself failed: {failure.exc_value!r}")
# Errors that speak of the data or the schema. Under a savepoint, PostgreSQL must give them too.
ORDINARY = lambda code: code and code[:2] in ("23", "42") and code != "42501"


def connect(site, node=None, login=None, at=None):
    if not (there := endpoints(at or folder).get(route.get(site, site))):
        raise Error(None, "it has been retired")
    node = node or random.choice(there["nodes"])
    login = login or there["dsn"].split("//")[1].split("@")[0]
    return Connection(f"postgresql://{login}@{node['host']}:{node['port']}/tidemark?connect_timeout=2")


def patiently(action, limit=40):
    deadline = time.time() + limit
    while True:
        try:
            return action()
        except Error as error:
            if time.time() > deadline or ORDINARY(error.code):
                raise
            time.sleep(0.2)


def once(site, text, **where):
    with contextlib.closing(connect(site, **where)) as connection:
        return connection.rows(text)


def send(connection, entry):
    """One try. Leaves in `entry` the answers, and the position if that can be had."""
    if entry["named"]:
        connection.request_id = f"r{entry['id']}"
    answers = []
    for step in entry["steps"]:
        entry["doubt"] = step is entry["steps"][-1]
        if entry["doubt"] and "block" in entry["kind"]:
            entry["answers"] = answers
        try:
            answers.append(connection.run(step["text"], step["parameters"]))
        except Error as error:
            if not (step["may_fail"] and ORDINARY(error.code)):
                raise
            answers.append(error.code), connection.run("ROLLBACK TO p")
    entry.update(answers=answers, outcome="committed", acknowledged=entry.get("acknowledged") or time.time())
    entry["position"] = connection.rows("SHOW tidemark.position")[0][0]


def settle(site, entry):
    """Repeats a request at any node until it is answered. An error then means that no try took effect, unless it is one of reach or time."""
    def again():
        with contextlib.closing(connect(site)) as connection:
            try:
                send(connection, entry)
            except Error as error:
                # An heir does not take its port's place in the group. It has the port's ids, so this refusal too says that no try took effect.
                is_no_member = route.get(site) == "D" and error.code == "42501" and "site D may not write G's rows" in str(error)
                # So does that of a migration of another port's home table.
                is_not_home = entry["kind"] == "ddl" and error.code == "42501" and not route.get(site)
                if not (ORDINARY(error.code) or is_no_member or is_not_home or error.code in ("0A000", "55T06", "55T03", "22P02", "2BP01")):
                    raise
                if entry["outcome"] == "committed" or error.code == "55T06":
                    wrong.append(f"P74: the repeat of {entry['id']}, which is {entry['outcome']}, got {error}")
                else:
                    entry.update(outcome="refused", error=str(error))
    first, entry["repeated"] = dict(entry), True
    try:
        patiently(again, 70)
    except Error as error:
        wrong.append(f"P53: {entry['id']} could not be repeated: {error}")
    counts["repeats"] += 1
    if first["outcome"] == "committed" and (first["answers"] != entry["answers"] or first["position"] not in (None, entry["position"])):
        wrong.append(f"P74: {first} was repeated as {entry['answers']} at {entry['position']}")


def transact(connection, site, migrates):
    kind, marked, steps = transaction(site, id := next(ids), migrates, doomed := options.lose and site == "C")
    named = kind in ("ddl", "parameters", "write") and (not marked or random.random() < 0.5) and not doomed
    entry = dict(id=id, site=site, kind=kind, marked=marked, named=named, steps=steps, began=time.time(), outcome="refused", doubt=False, position=None, answers=None)
    history.append(entry)
    if migrates:
        migrating[site].set()
    try:
        send(connection, entry)
        if named and random.random() < 0.05:
            settle(site, entry)
    except Error as error:
        entry.update(error=str(error), ended=time.time())
        counts[error.code] += 1
        if entry["outcome"] != "committed" and entry["doubt"] and error.code in UNKNOWN[:2]:
            entry["outcome"] = "unknown"
        if (error.code or "")[:2] == "XX" or error.code == "40001" and "block" not in kind:
            wrong.append(f"P19, P51: {id} ({kind}) got {error}")
        if named and entry["outcome"] != "refused":
            settle(site, entry)
        if error.code in UNKNOWN or not ORDINARY(error.code) and named:
            raise
        connection.run("ROLLBACK" if connection.in_block() else "RESET tidemark.request_id")
    time.sleep(random.random() * (0.6 if migrates else 0.08))


def draw(connection, site):
    drawn.extend(row[0] for row in connection.rows(f"SELECT nextval('s') FROM generate_series(1, {random.choice([1, 1, 40])})")), time.sleep(0.1)


def lift(connection, site):
    value = next(ids) * 20000
    connection.run(f"BEGIN; SELECT setval('s', {value})"), time.sleep(random.random() * 0.05), connection.run("COMMIT")
    if (got := int(once(site, "SELECT nextval('s')")[0][0])) <= value:
        wrong.append(f"P89, P92: nextval gave {got} after setval to {value}")
    drawn.append(str(got)), time.sleep(2)


def guard(connection, site):
    """The read and the write are two transactions, so only the lock keeps them apart."""
    connection.run("SET statement_timeout = '3s'; SELECT pg_advisory_lock(7)")
    n = int(connection.rows("SELECT n FROM guarded WHERE o = 'A'")[0][0]) + 1
    connection.run(f"UPDATE guarded SET n = {n} WHERE o = 'A'"), turns.append(n)
    connection.run("SELECT pg_advisory_unlock(7)"), time.sleep(0.1)


def grant(connection, site):
    allowed = random.random() < 0.5
    connection.notices.clear(), time.sleep(1)
    connection.run("GRANT ALL ON probes TO clerk" if allowed else "REVOKE ALL ON probes FROM clerk")
    for other in [] if connection.notices else "AB":
        try:
            code = once(other, f"INSERT INTO probes VALUES ('{other}', 1) ON CONFLICT (o) DO UPDATE SET n = 2", login="clerk:secret") or "done"
        except Error as error:
            code = error.code
        counts["grants tried"] += 1
        if code == ("42501" if allowed else "done"):
            wrong.append(f"P103: after {'GRANT' if allowed else 'REVOKE'} with no WARNING, {other} said {code}")


def client(job, site, *arguments):
    while not stopping.is_set():
        try:
            at = route.get(site)
            with contextlib.closing(connect(site)) as connection:
                while not stopping.is_set() and at == route.get(site):
                    job(connection, site, *arguments)
        except Error:
            time.sleep(0.1)


def spawn(target, *arguments):
    threads.append(threading.Thread(target=target, args=arguments, daemon=True)), threads[-1].start()


def start_clients(site):
    for arguments in [(transact, site, False)] * 3 + [(transact, site, True), (draw, site)]:
        spawn(client, *arguments)


def nemesis():
    while not stopping.wait(random.uniform(2, 5)):
        site = random.choice(struck)
        if random.random() < 0.15:
            node, old = random.choice(endpoints(folder)[site]["nodes"]), f"{folder}/old"
            story.append((time.time(), f"old disk {node['name']}"))
            fault(folder, "kill", node["name"]), shutil.copytree(node["data_dir"], old), fault(folder, "start", node["name"]), wait_for_voters(folder, 20), time.sleep(1.5)
            fault(folder, "kill", node["name"]), shutil.rmtree(node["data_dir"]), shutil.move(old, node["data_dir"]), fault(folder, "start", node["name"]), wait_for_voters(folder, 20)
        else:
            story.append((time.time(), strike(folder, [site])))


def await_migration(site):
    migrating[site].clear(), migrating[site].wait(3), time.sleep(random.random() * 0.25)


def storm():
    while not stopping.wait(random.uniform(0.5, 2)):
        origin = random.choice(struck)
        site, kind = random.choice([origin, origin, random.choice(struck)]), random.choice(["cut", "cut", "one-way", "pair", "kill", "kill-site", "pause"])
        leader = json.loads(tidemark(folder, "status", "--json").stdout)["sites"][site]["leader"] or f"{site}-1"
        start, end = {"cut": (["partition", site, "rest"], ["heal"]), "one-way": (["partition", *random.sample([site, "rest"], 2), "--one-way"], ["heal"]),
                      "pair": (["partition", *random.sample(struck, 2)], ["heal"]), "kill": (["kill", leader], ["start", leader]),
                      "kill-site": (["kill", site], ["start", site]), "pause": (["pause", leader], ["resume", leader])}[kind]
        await_migration(origin), fault(folder, *start), story.append((time.time(), " ".join(start)))
        time.sleep(random.choice([0.2, 0.7, 1.5, 3])), fault(folder, *end), wait_for_voters(folder, 20)


def back_up():
    for number in itertools.count():
        if stopping.wait(8) or "C" not in struck:
            return
        began, path = time.time(), f"{folder}/../backup{number}"
        if not tidemark(folder, "backup", path).returncode and "C" in struck:
            backups.append((json.load(open(f"{path}/manifest.json"))["position"], path, began, "ABCD" if "D" in endpoints(folder) else "ABC"))


def insist(*words):
    for _ in range(5):
        story.append((time.time(), words[0]))
        if not (done := tidemark(folder, *words, "--timeout", "40")).returncode:
            return True
        print(words[0], "failed:", (done.stdout + done.stderr).strip()[-300:], flush=True), time.sleep(1)
    wrong.append(f"P118, P120: {words[0]} never ended")


def contents(rows_of, owners):
    """Each table's rows for each owner, or the SQLSTATE."""
    def ask(text):
        try:
            return rows_of(text)
        except Error as error:
            return error.code
    return {(t, o): ask(f"SELECT * FROM {t} WHERE o = '{o}' ORDER BY 2") for t in OWNED for o in owners} | {(f"h{h}", ""): ask(f"SELECT * FROM h{h} ORDER BY k") for h in HOMES}


def held(site, node, owners, at=None):
    with contextlib.closing(patiently(lambda: connect(site, node, at=at))) as connection:
        connection.run("SET tidemark.max_lag = 0")
        def rows_of(text):
            try:
                return connection.rows(text)
            except Error as error:
                if error.code == "55T03":
                    raise
                return patiently(lambda: connection.rows(text), 3)
        return contents(rows_of, owners)


def compare(promise, name, got, expected, own):
    differing = [key for key in got if got[key] != expected[key] and (got[key] != "55T03" or key[1] in own)]
    wrong.extend(f"{promise}: {name} has {str(got[key])[:300]} in {key}, and the replay {str(expected[key])[:300]}" for key in differing[:1])


def is_void(entry):
    """What a lost port answered in its last moments may rest on writes that were lost with it."""
    return lost and entry["site"] == "C" and not entry["marked"] and lost[0] - 3 < entry["began"] < lost[-1]


def place(owners):
    """Gives marked transactions their fate and position, and returns all that committed, in order."""
    marks = {}
    for owner in owners.replace("G", ""):
        holders = "AB" if owner == "C" else owner
        first = 1 + 2**34 * (owner == "C" and options.lose)  # Retiring a lost port moves its feeds above the numbers that it may have given.
        feed = patiently(lambda: once(random.choice(holders), f"SET tidemark.max_lag = 0; SELECT seq, position, key::text FROM tidemark.changes('marks', '{owner}', 0, 1000000)"))
        wrong.extend([f"P29: the feed of {owner} has gaps"] * ([int(row[0]) for row in feed] != list(range(first, first + len(feed)))))
        marks |= {json.loads(key)["id"]: position for _, position, key in feed}
    for entry in (entry for entry in history if entry["marked"]):
        position = marks.get(entry["id"])
        if lost and entry["site"] == "C" and not position and lost[0] - 3 < entry["began"] < lost[-1]:
            entry["told"] = entry["position"]
            counts["lost with the port"] += entry["outcome"] == "committed"
        elif entry["outcome"] == ("refused" if position else "committed") or entry["position"] not in (None, position):
            wrong.append(f"P1, P4, P16: {entry} is in the feed at {position}")
        entry["position"] = position
    kept = max((e["position"] for e in history if lost and e["site"] == "C" and e["marked"] and e["position"] and e["began"] < lost[0] + 1), default="")
    wrong.extend(f"P27, P121: {e} is lost, and a later one kept" for e in history if options.lanes == "off" and (e.get("told") or kept) < kept)
    order = sorted((e for e in history if e["position"] and not is_void(e)), key=lambda e: (e["position"], "read" in e["kind"], not e["marked"], e.get("acknowledged", 0)))
    for site in owners:
        latest, writes = "", [e for e in order if e["site"] == site and (e["marked"] or e["kind"] == "parameters")]
        for _, ends, entry in sorted([(e["began"], 0, e) for e in writes] + [(e["acknowledged"], 1, e) for e in writes if "acknowledged" in e], key=lambda event: event[:2]):
            wrong.extend([f"P17: {entry['id']} is before a write that {site} had acknowledged"] * (not ends and entry["position"] <= latest))
            latest = max(latest, entry["position"]) if ends else latest
    return order


def replay(judge, entry):
    """What differs, if anything."""
    for number, step in enumerate(entry["steps"]):
        try:
            answer = judge.run(step["text"], step["parameters"])
        except Error as error:
            if not step["may_fail"]:
                judge.run("ROLLBACK")
                return f"PostgreSQL refuses it: {error}"
            answer = error.code
            judge.run("ROLLBACK TO p")
        if number < len(entry["answers"] or []) and answer != entry["answers"][number]:
            judge.run("ROLLBACK")
            return f"step {number} was answered {entry['answers'][number]}, and PostgreSQL says {answer}"


def refusals(order):
    """Writes in one piece that got an ordinary error, latest first. Each comes with two positions between which PostgreSQL must refuse it too."""
    found = []
    for entry in history:
        if entry["outcome"] == "refused" and entry["kind"] in ("write", "parameters", "ddl") and ORDINARY(entry["error"][:5]) and not entry.get("repeated"):
            writes = [e for e in order if e["site"] == entry["site"] and e["marked"] and abs(e["began"] - entry["began"]) < 20]
            first = max((e["position"] for e in writes if e.get("acknowledged", 1e99) < entry["began"]), default=None)
            last = min((e["position"] for e in writes if e["began"] > entry["ended"] + 1), default=None)
            found += [(first, last, entry)] * bool(first and last and not is_void(entry | dict(marked=False)))
    return sorted(found, key=lambda refusal: refusal[0], reverse=True)


def is_refused(judge, entry):
    judge.run("BEGIN")
    differs = replay(judge, entry | dict(steps=[*entry["steps"], dict(text="SET CONSTRAINTS ALL IMMEDIATE", parameters=None, may_fail=False)]))
    differs or judge.run("ROLLBACK")
    return differs


def judge_all(owners):
    order, at_backup, due = place(owners), None, []
    waiting = refusals(order)
    with postgres() as judge:
        [judge.run(text.replace(" WITH (tidemark.owner_column = o)", "")) for text in SCHEMA]
        for entry in order:
            if backups and not at_backup and entry["position"] > backups[-1][0]:
                at_backup = contents(judge.rows, owners)
            if differs := replay(judge, entry):
                wrong.append(f"P16, P128: {entry['id']} at {entry['site']}, {entry['position']}: {[step['text'] for step in entry['steps']]}: {differs}")
                if "read" not in entry["kind"]:
                    return None
            counts[f"replayed {entry['kind']}"] += 1
            while waiting and waiting[-1][0] <= entry["position"]:
                due.append(waiting.pop()), counts.update(["replayed refusal"])
            if "read" not in entry["kind"]:
                due = [refusal for refusal in due if not is_refused(judge, refusal[2])]
                wrong.extend(f"P92, P128: at no position does PostgreSQL refuse {e}" for _, last, e in due if last <= entry["position"])
                due = [refusal for refusal in due if refusal[1] > entry["position"]]
        expected = contents(judge.rows, owners)
    for name, site in endpoints(folder).items():
        for node in site["nodes"] * (name not in route):
            compare("P1, P28", node["name"], held(name, node, owners), expected, name)
    for position, path, began, _ in backups:
        wrong.extend([f"P113: {path} lacks {e['id']}" for e in order if "read" not in e["kind"] and e.get("acknowledged", began) < began and e["position"] > position][:1])
    return at_backup


with cluster(cluster_file(options.lanes, doomed=options.lose), "--memory", "128") as (folder, sites):
    for site, text in zip("A" + HOMES, SCHEMA):
        once(site, text)
    once("A", "INSERT INTO guarded VALUES ('A', 0)"), time.sleep(1)
    end, owners = time.time() + options.seconds, "ABCG"
    [start_clients(site) for site in "ABC"], spawn(client, guard, "A"), spawn(client, guard, "A"), spawn(client, grant, "B"), spawn(client, lift, "A"), spawn(back_up)
    if options.lose:
        time.sleep(options.seconds / 3), struck.remove("C"), await_migration("C"), lost.append(time.time())
        fault(folder, "partition", "C", "rest"), time.sleep(1), fault(folder, "kill", "C"), time.sleep(4), lost.append(time.time())
        if insist("retire", "C", "--heir", "A", "--yes") and insist("retire", "C", "--heir", "A", "--yes", "--accept"):
            route["C"] = "A"
    options.calm or spawn(storm if options.storm else nemesis)
    if options.reshape:
        time.sleep(options.seconds / 5), open(f"{folder}/../bigger.toml", "w").write(cluster_file(options.lanes, "ABCD"))
        if insist("apply", f"{folder}/../bigger.toml"):
            owners += "D"
            start_clients("D"), struck.append("D"), time.sleep(options.seconds / 4), struck.remove("C"), time.sleep(6)
            if insist("retire", "C", "--heir", "D", "--yes"):
                route["C"] = "D"
    time.sleep(max(10, end - time.time())), stopping.set()
    [thread.join(90) for thread in threads]
    wrong += ["P50: a client never got an answer"] * any(thread.is_alive() for thread in threads)
    twice = lambda values: [value for value, count in collections.Counter(values).items() if count > 1][:5]
    wrong += [f"P89: drawn twice: {twice(drawn)}"] * bool(twice(drawn)) + [f"P90: two held the lock at {twice(turns)}"] * bool(twice(turns))
    at_backup = None
    try:
        for site in owners.replace("G", ""):
            touch = "; ".join(f"DELETE FROM {table} WHERE o = '{site}' AND k = -1" for table in OWNED[:-1])
            patiently(lambda: once(site, f"{touch}; CREATE TABLE IF NOT EXISTS last_{site} (k int PRIMARY KEY)"))
    except Error as error:
        wrong.append(f"P53, P129: after the last fault, {site} cannot write and change the schema: {error}")
    try:
        at_backup = judge_all(owners)
    except Error as error:
        wrong.append(f"P53: the rows cannot be read: {error}")
    check = tidemark(folder, "check")
    wrong += [f"P72: {check.stdout[-300:]}"] * bool(check.returncode)
    panics = subprocess.run(f"grep -ih -A1 panicked {folder}/logs/*", shell=True, capture_output=True, text=True).stdout
    wrong += [f"P99: {panics[:500]}"] * bool(panics)
    if at_backup:
        route.clear()
        with cluster(cluster_file(options.lanes, backups[-1][3]).replace("= 3\n", "= 1\n"), "--memory", "128") as (target, _):
            if (done := tidemark(target, "restore", backups[-1][1])).returncode:
                wrong.append(f"P115: {(done.stdout + done.stderr)[-600:]}"), shutil.copytree(backups[-1][1], f"{options.prefix}.backup", dirs_exist_ok=True)
            for site in backups[-1][3] * (not done.returncode):
                compare("P113, P115", f"the restored {site}", held(site, None, site + "G", at=target), at_backup, site)
            counts["restored"] += 1
    with open(f"{options.prefix}.jsonl", "w") as file:
        file.writelines(json.dumps(entry) + "\n" for entry in [dict(story=story, backups=backups), *history])
    if wrong:
        print(*wrong[:20], tidemark(folder, "status").stdout, sep="\n"), shutil.copytree(f"{folder}/logs", f"{options.prefix}.logs", dirs_exist_ok=True)
verdict(wrong, f"{len(wrong)} broken {[what[:150] for what in wrong[:2]]}; {len(story)} faults, {len(backups)} backups, {len(drawn)} values, {len(turns)} turns; {dict(counts)}")
