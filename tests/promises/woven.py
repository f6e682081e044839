"""P22, P23, P29 to P31, P33, P38, P74, P89, P113, P118, P120: feeds, versions and rows, judged by a model that takes all that commits in position order.

Writers read feeds, compare and set, cascade, draw ids and write thousands of rows at once, all under request ids. Meanwhile nodes fail, indexes and columns
come and go, and backups are taken. With --reshape random placements are applied in turn, and with --retire two live ports hand over, the second to an heir
that it got rows from. --reseed makes long cuts and more large writes, for nodes that keep little stream. With --lose a port is cut off from one site after another, and retired as lost.
At the end old requests are repeated, and the last backup is restored. The record goes to PREFIX.jsonl.
--control hides one write from the model, and must end in DEFECT.
"""
import argparse, bisect, collections, contextlib, itertools, json, random, shutil, subprocess, threading, time
from random import choice, randrange
from common import cluster, not_staged, place, tidemark, verdict
from ledger import endpoints, fault, strike, wait_for_voters
from pq import Connection, Error

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seconds", type=int), parser.add_argument("prefix"), parser.add_argument("--lanes", default="off")
for flag in "--reshape", "--retire", "--lose", "--reseed", "--calm", "--control":
    parser.add_argument(flag, action="store_true")
options = parser.parse_args()
SITES, ids, history, wrong, counts, story, backups, threads = "ABCD", itertools.count(1), [], [], collections.Counter(), [], [], []
stopping, heirs, struck, positions = threading.Event(), {}, list(SITES), collections.deque(maxlen=30)
threading.excepthook = lambda failure: wrong.append(f"the check itself failed: {failure.exc_value!r}")
COLUMNS = "k int, v int, n int, pad text, s bigint DEFAULT nextval('s')"
SCHEMA = f"""CREATE SEQUENCE s; CREATE TABLE marks (o text, id int, PRIMARY KEY (o, id)); CREATE TABLE acct (o text, {COLUMNS}, PRIMARY KEY (o, k));
    CREATE TABLE kid (o text, {COLUMNS}, PRIMARY KEY (o, k), FOREIGN KEY (o, k) REFERENCES acct ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE root (o text, {COLUMNS}, PRIMARY KEY (o, k)); CREATE TABLE link (o text, {COLUMNS}, PRIMARY KEY (o, k), FOREIGN KEY (pad, n) REFERENCES root);
    CREATE ROLE clerk; CREATE FUNCTION total(text) RETURNS bigint LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT coalesce(sum(v), 0) FROM acct WHERE o = $1); END $$;
    CREATE TABLE home (o varchar(4), {COLUMNS}, PRIMARY KEY (k)) WITH (tidemark.home = 'C')"""
OWNERS, TABLES = SITES + "G", ["acct", "kid", "root", "link"]
# Once a port is lost, the versions and feed numbers of all that it could write are this much higher.
SKIP = 1 << 34
# These change no answer, and are sent among writes.
CHANGES = ["CREATE INDEX IF NOT EXISTS {t}_n ON {t} (o, n)", "DROP INDEX IF EXISTS {t}_n", "ALTER TABLE {t} ADD IF NOT EXISTS extra int DEFAULT 6",
           "ALTER TABLE {t} DROP IF EXISTS extra", "GRANT SELECT ON {t} TO clerk", "REVOKE SELECT ON {t} FROM clerk"]
# What a fault, a change of placement or a feed that is gone may cause. Any other error is wrong.
REFUSALS = {None, "23503", "23505", "40003", "40001", "42501", "53T01", "53200", "55000", "55T01", "55T02", "55T03", "55T04", "57014", "57P01", "57P03"}


def placement(lanes):
    alive, holds = [site for site in SITES if site not in heirs], collections.defaultdict(list)
    group = sorted(random.sample(alive, randrange(2, min(3, len(alive)) + 1)))
    text = "[sites]\n" + "".join(f"{site} = 3\n" for site in alive) + "[links]\n"
    text += "".join(f"{a} = {{ {', '.join(f'{b} = {10 + ord(a) * ord(b) % 30}' for b in alive if b > a)} }}\n" for a in alive[:-1])
    text += f"[groups]\nG = {json.dumps(group)}\n[retired]\n" + "".join(f'{site} = "{writer(site)}"\n' for site in heirs)
    text += f'[settings]\nlanes = "{lanes}"\norder = {json.dumps(random.sample(alive, len(alive)))}\n[report_copies.marks]\n'
    text += "".join(f"{owner} = {json.dumps([site for site in alive if site != writer(owner)])}\n" for owner in SITES)
    for table in "acct", "kid", "root", "link":
        lines = {"copies": "", "report_copies": ""}
        for owner in SITES + "G":
            modes = {site: choice(["copies"] * (2 if table in ("acct", "kid") else 10) + ["report_copies", None]) for site in alive if site not in (group if owner == "G" else writer(owner))}
            if options.lose and owner in "CG" and "A" in modes:  # So that no half of a transaction survives C.
                modes["A"] = modes["A"] or "report_copies"
            for section in lines:
                lines[section] += f"{owner} = {json.dumps([site for site in modes if modes[site] == section])}\n"
            for site in alive:
                holds[site] += [(table, owner)] * (modes.get(site, "copies") == "copies")
        text += "".join(f"[{section}.{table}]\n{listed}" for section, listed in lines.items())
    return text, group, holds


def writer(owner):
    return writer(heirs[owner]) if owner in heirs else owner


def connect(site, node=None):
    if not (there := endpoints(folder).get(writer(site))):
        raise Error(None, "it has been retired")
    node = node or choice(there["nodes"])
    return Connection(f"postgresql://{there['dsn'].split('//')[1].split('@')[0]}@{node['host']}:{node['port']}/tidemark?connect_timeout=2")


def patiently(site, text, node=None, limit=60):
    deadline = time.time() + limit
    while True:
        try:
            with contextlib.closing(connect(site, node)) as connection:
                return connection.rows(text)
        except Error as error:
            if error.code in ("55T03", "55T04") or time.time() > deadline:
                return error.code
            time.sleep(0.2)


def text_of(kind, t, o, k, x):
    where, upsert = f"WHERE o = '{o}'", f"ON CONFLICT ({'k' if t == 'home' else 'o, k'}) DO UPDATE SET v = excluded.v, n = ({t}.n + 1) % 4, pad = excluded.pad"
    return {
        "put": f"INSERT INTO {t} (o, k, v, n) VALUES ('{o}', {k}, {x}, 0) {upsert} RETURNING n, s",
        "adopt": f"INSERT INTO kid (o, k, v, n) SELECT o, k, {x}, 0 FROM acct {where} AND k = {k} {upsert} RETURNING n, s",
        "bulk": f"INSERT INTO {t} (o, k, v, n, pad) SELECT '{o}', g, {x}, 0, repeat(md5(g || '-{x}'), 20) FROM generate_series({k}, {k} + 599) g {upsert}",
        "delete": f"DELETE FROM {t} {where} AND k = {k} RETURNING v",
        "purge": f"DELETE FROM {t} {where} AND k >= {k}",
        "swap": f"UPDATE {t} SET v = -v {where} AND k = {k} AND _version = {x} RETURNING v",
        "truncate": "TRUNCATE home",
        "move": f"UPDATE acct SET k = {x} {where} AND k = {k} RETURNING v",
        "tie": f"INSERT INTO link (o, k, v, n, pad) VALUES ('{o}', {k}, {x}, {x % 2}, '{OWNERS[x % 5]}') ON CONFLICT (o, k) DO UPDATE SET v = excluded.v, n = excluded.n, pad = excluded.pad",
        "change": CHANGES[x % len(CHANGES)].format(t=t),
        "total": f"SELECT total('{o}')",
        "all": f"SELECT o, count(*), sum(v) FROM {t} GROUP BY o ORDER BY o",
        "rows": f"SELECT k, v, n, _version FROM {t} {where} AND k < 8 ORDER BY k",
        "sum": f"SELECT count(*), coalesce(sum(v), 0) FROM {t} {where}",
        "by_n": f"SELECT count(*), coalesce(sum(v), 0) FROM {t} {where} AND n = {k % 4}",
        "free": f"SELECT count(*) FROM {t} {where} AND k = {k} AND n > 0",
        "feed": f"SELECT seq, position, op, key->>'k', new_row->>'v' FROM tidemark.changes('{t}', '{o}', {place(t, o, x) if kind == 'feed' else 0}, 1500)",
    }[kind]


def any_read(site, writes):
    t, o = choice(holds[site] or [("acct", site)]) if random.random() < (0.95 if writes else 0.6) else choice([("home", "C"), (choice(["acct", "kid"]), choice(SITES + "G"))])
    return [choice(["total", "rows" if writes else "all", "rows", "rows", "sum", "by_n", "free", "free", "feed", "feed"]), t, o, randrange(6), max(0, ends[t, o] - randrange(5))]


def any_write(site, id):
    o, k, roll = choice([owner for owner in SITES if writer(owner) == site] * 2 + ["G"] * (site in group) or [site]), randrange(6), random.random()
    t = "home" if o == "C" and random.random() < 0.3 else "acct"
    if roll < (0.04 if options.reseed else 0.01):
        return ["bulk", t, o, randrange(300), id]
    if roll < 0.05:
        return ["truncate" if t == "home" and random.random() < 0.3 else "purge", t, o, randrange(300), id]
    if roll > 0.99:
        return ["change", t, o, 0, id]
    if roll > 0.94:
        return ["move", "acct", o, k, randrange(6, 8) if random.random() < 0.5 else (k + 1) % 6]
    if roll > 0.7:
        return choice([["put", "root", o, k % 2, id], ["delete", "root", o, k % 2, id], ["tie", "link", o, k % 2, id], ["purge", "link", o, 0, id]])
    if roll < 0.25 and (t, o, k) in versions:
        return ["swap", t, o, k, versions[t, o, k]]
    return choice([["put", t, o, k, id]] * 3 + [["delete", t, o, k, id], ["adopt", "kid", o, k, id], ["delete", "kid", o, k, id]])


def send(connection, entry):
    texts, entry["sent"] = [text_of(*step) for step in entry["steps"]], False
    if entry["writes"]:
        texts.append(f"INSERT INTO marks VALUES ('{entry['site']}', {entry['id']})")
    connection.run(f"SET statement_timeout = {choice([0] * 8 + [randrange(1, 10), randrange(1, 200)])}" if entry["writes"] else entry["setting"])
    connection.request_id = f"r{entry['id']}" if entry["writes"] else None
    entry["began"] = time.time()
    if entry["block"]:
        connection.run("BEGIN")
        answers = [connection.rows(text) for text in texts]
        if entry["writes"] and entry["id"] % 3 == 0:
            connection.run(f"SAVEPOINT p; DELETE FROM acct WHERE o = '{entry['site']}' AND k < 8; ROLLBACK TO p")
        entry["sent"] = True
        entry["tries"].append(answers), connection.run("COMMIT")
    else:
        entry["sent"] = True
        answers = [answer[2] for answer in connection.run("; ".join(texts))]
    entry.setdefault("acknowledged", time.time())
    if entry.setdefault("answers", answers) != answers:
        wrong.append(f"P74: the repeat of {entry['id']} was answered otherwise")
    position, lag = (answer[2][0][0] for answer in connection.run("SHOW tidemark.position; SHOW tidemark.lag_ms; RESET ALL")[:2])
    if entry.setdefault("position", position) != position:
        wrong.append(f"P74: the repeat of {entry['id']} got another position")
    entry["lag"] = float(lag)
    positions.append(position)
    for (kind, t, o, _, _), rows in zip(entry["steps"], answers):
        versions.update({(t, o, int(row[0])): int(row[3]) for row in rows if kind == "rows"})
        if kind == "feed" and rows:
            ends[t, o] = max(ends[t, o], int(rows[-1][0]))


def client(home):
    connection = None
    while not stopping.is_set():
        site, id, writes = writer(home), next(ids), random.random() < 0.6
        steps = [any_read(site, writes) for _ in range(randrange(0 if writes else 1, 3))] + [any_write(site, id) for _ in range(randrange(1, 4) * writes)]
        setting = choice(["RESET ALL", "SET tidemark.max_lag = 0", *[f"SET tidemark.{name} = '{choice(list(positions))}'" for name in ("at", "after") if positions]])
        entry = dict(id=id, site=site, writes=writes, steps=steps, block=random.random() < 0.25, setting=setting, doubt=False, tries=[], errors=[])
        history.append(entry)
        deadline, again = time.time() + 40, writes and random.random() < 0.1
        while time.time() < deadline:
            entry["sent"] = False
            try:
                if not connection or at != writer(home):
                    connection and connection.close()
                    connection, at = None, writer(home)
                    connection = connect(at)
                send(connection, entry)
                if not again:
                    break
                again, connection = connection.close(), None
            except Error as error:
                connection = connection and connection.close()
                counts[error.code] += 1
                entry["errors"].append(str(error)[:200])
                entry["doubt"] |= entry["sent"] and error.code in (None, "40003")
                is_used = entry["doubt"] or "answers" in entry
                if error.code == "55T05" and is_used:
                    entry["told"] = str(error)
                    break
                if error.code not in REFUSALS or "answers" in entry and error.code in ("23503", "23505", "55T03", "55T04") or error.code == "40001" and not entry["block"]:
                    wrong.append(f"P19, P51, P74: {id} at {site} got {error}")
                    break
                if error.code == "55T04":
                    for kind, t, o, _, _ in steps:
                        stale.add((t, o))
                time.sleep(0.05)
                if not (writes and is_used) or lost and site == "C" or error.code in ("55T03", "55T04", "23503", "23505") or error.code == "42501" and at == site and site not in leaving:
                    break
        time.sleep(random.random() * 0.06)


def follow():
    """Finds the end of a feed again, once a client has fallen off it."""
    while not stopping.wait(0.3):
        for t, o in list(stale):
            stale.discard((t, o))
            got = patiently(choice(group) if o == "G" else o, f"SELECT tidemark.feed_cursor('{t}', '{o}')", limit=0)
            if isinstance(got, list):
                ends[t, o] = max(ends[t, o], int(got[0][0].split(":")[1], 16))


def migrate():
    while not stopping.wait(1):
        t = choice(["acct", "kid", "home"])
        text = choice([f"CREATE INDEX {t}_n ON {t} (o, n)", f"CREATE INDEX {t}_n ON {t} (o, n, v)", f"DROP INDEX {t}_n", f"CREATE UNIQUE INDEX {t}_s ON {t} (o, s)", f"DROP INDEX {t}_s",
                       f"ALTER TABLE {t} ADD extra int DEFAULT 5", f"ALTER TABLE {t} DROP extra", f"ALTER TABLE {t} ALTER v TYPE bigint",
                       f"ALTER TABLE {t} ADD CONSTRAINT low CHECK (n < 4)", f"ALTER TABLE {t} DROP CONSTRAINT low",
                       "ALTER TABLE link VALIDATE CONSTRAINT link_pad_n_fkey"])
        got = patiently(choice(SITES), text, limit=0)
        story.append((time.time(), text, got)), counts.update(["migrations"] * (got == []))
        wrong.extend([f"P81: {text} got {got}"] * (isinstance(got, str) and got[:2] in ("23", "XX")))


def nemesis():
    while not stopping.wait(random.uniform(1, 4)):
        site, roll = choice(struck), random.random()
        if roll < 0.15:
            node, old = choice(endpoints(folder)[site]["nodes"]), f"{folder}/old"
            story.append((time.time(), f"old disk {node['name']}"))
            fault(folder, "kill", node["name"]), shutil.copytree(node["data_dir"], old), fault(folder, "start", node["name"]), wait_for_voters(folder, 20), time.sleep(1.5)
            fault(folder, "kill", node["name"]), shutil.rmtree(node["data_dir"]), shutil.move(old, node["data_dir"]), fault(folder, "start", node["name"]), wait_for_voters(folder, 20)
        elif roll > 0.7:
            node, other = choice(endpoints(folder)[site]["nodes"])["name"], choice([name for name in struck if name != site] or ["rest"])
            start, end = choice([(["slow", site, str(choice([100, 400, 1500]))], ["slow", site, "0"]), (["partition", node, "rest"], ["heal"]), (["partition", node, other], ["heal"]),
                                 (["partition", site, other], ["heal"]), (["pause", site], ["resume", site]), (["kill", ",".join(struck)], ["start", ",".join(struck)])])
            story.append((time.time(), *start)), fault(folder, *start), time.sleep(random.uniform(0.3, 3)), fault(folder, *end), wait_for_voters(folder, 20)
        elif roll < 0.5 and options.reseed:
            story.append((time.time(), f"long cut {site}")), fault(folder, "partition", site, "rest"), time.sleep(7), fault(folder, "heal")
        else:
            story.append((time.time(), strike(folder, [site])))
        counts["faults"] += 1


def back_up():
    for number in itertools.count():
        if stopping.wait(5):
            return
        began, path = time.time(), f"{folder}/../backup{number}"
        if not tidemark(folder, "backup", path).returncode:
            backups.append((json.load(open(f"{path}/manifest.json"))["position"], path, began))


def spawn(job, *arguments):
    threads.append(threading.Thread(target=job, args=arguments, daemon=True)), threads[-1].start()


def insist(*words):
    for _ in range(5):
        story.append((time.time(), *words))
        if not (done := tidemark(folder, *words, "--timeout", "40")).returncode:
            counts[words[0]] += 1
            return True
        print(words[0], "failed:", (done.stdout + done.stderr).strip()[-300:], flush=True), time.sleep(1)
    wrong.append(f"P118, P120: {words[0]} never ended")


class Model:
    """A row is (v, n, the id that made it, its changes so far). A key's first `_version` is learned from the first read of it."""

    def __init__(self):
        self.rows, self.feeds, self.first, self.drawn = collections.defaultdict(dict), collections.defaultdict(list), {}, {}
        self.earlier, self.skipped, self.seen_raised, self.seen_unraised = collections.defaultdict(list), set(), set(), set()

    def version(self, t, o, k):
        _, _, born, changes = self.rows[t, o][k]
        return self.first[t, o, k, born] + changes if (t, o, k, born) in self.first else None

    def learn(self, t, o, k, seen):
        _, _, born, changes = self.rows[t, o][k]
        if (t, o, k, born) not in self.first:
            self.first[t, o, k, born] = seen - changes
            if seen - changes <= max((self.first.get((t, o, k, row[2]), 1) + row[3] for row in self.earlier[t, o, k]), default=0):
                return "above its earlier versions"
        return self.version(t, o, k) + self.skip(o)

    def skip(self, o):
        return SKIP * (o in self.skipped)

    def notice_skip(self, entry, kind, t, o, k, x, got):
        """The skip has no position that a client knows, so its first sign is taken: a raised number, or a compare-and-set that only the skip can have failed.

        From then on it must hold, and a raised number must bear it out. It cannot come before the retirement began, nor once the retirement is known to have left none.
        """
        numbers = [int(row[3 if kind == "rows" else 0]) for row in got or [] if kind in ("rows", "feed")] + [x] * (kind == "swap" and (x >= SKIP or bool(got)))
        is_raised = max(numbers, default=0) >= SKIP
        is_denied = kind == "swap" and got == [] and k in self.rows[t, o] and (t, o, k) not in self.before and self.version(t, o, k) == x
        if o not in lost_owners or entry["began"] < lost[0] or entry.get("acknowledged", 1e99) < retirement["began"]:
            return
        if (is_raised or is_denied) and o not in self.seen_unraised:
            self.skipped.add(o)
        if is_raised:
            self.seen_raised.add(o)
        elif numbers and entry["position"] > retirement.get("position", "z"):
            self.seen_unraised.add(o)

    def set(self, t, o, k, v, n=0):
        self.before.setdefault((t, o, k), self.rows[t, o].get(k))
        if v is None:
            self.rows[t, o].pop(k)
            t == "acct" and k in self.rows["kid", o] and self.set("kid", o, k, None)
        else:
            old = self.before[t, o, k]
            self.rows[t, o][k] = (v, n, old[2], old[3] + 1) if old else (v, n, self.id, 0)

    def step(self, kind, t, o, k, x, got):
        rows = self.rows[t, o]
        if kind in ("put", "adopt", "bulk"):
            if kind == "adopt" and k not in self.rows["acct", o]:
                return []
            is_new = k not in rows
            for key in range(k, k + (600 if kind == "bulk" else 1)):
                self.set(t, o, key, x, (rows[key][1] + 1) % 4 if key in rows else 0)
            if kind != "bulk" and is_new and got and self.drawn.setdefault(got[0][1], (self.id, t, o, k)) != (self.id, t, o, k):
                return "an id that was not given before"
            return [] if kind == "bulk" else [[rows[k][1], got[0][1] if got else None]]
        if kind in ("delete", "purge", "truncate"):
            answer = [[rows[k][0]]] if kind == "delete" and k in rows else []
            [self.set(t, o, key, None) for key in list(rows) if kind == "truncate" or key == k or key > k and kind == "purge"]
            self.truncated |= kind == "truncate"
            return answer
        if kind == "change":
            return []
        if kind == "tie":
            self.set(t, o, k, x, x % 2)
            return []
        if kind == "move":
            if k not in rows or x in rows:
                return "23505" if k in rows else []
            for table, row in [(table, self.rows[table, o][k]) for table in ("kid", "acct") if k in self.rows[table, o]]:
                self.set(table, o, k, None), self.set(table, o, x, *row[:2])
            return [[rows[x][0]]]
        if kind == "total":
            return [[sum(row[0] for row in self.rows["acct", o].values())]]
        if kind == "all":
            # Which copies it has depends on the placement. It must have its own rows, and all or none of another's.
            shown = {row[0] for row in got} | {"C" if t == "home" else self.site}
            return [[owner, len(held), sum(row[0] for row in held.values())] for owner in sorted(shown) if (held := self.rows[t, owner])]
        if kind == "swap":
            # After this transaction's own change, the client's word is taken.
            if k in rows and (got if (t, o, k) in self.before or lost and self.version(t, o, k) is None else self.version(t, o, k) == x - self.skip(o)):
                self.set(t, o, k, -rows[k][0], rows[k][1])
                return [[rows[k][0]]]
            return []
        if kind == "rows":
            seen = {int(row[0]): int(row[3]) for row in got or []}
            return [[key, *rows[key][:2], self.learn(t, o, key, seen[key] - self.skip(o)) if key in seen else None] for key in sorted(rows) if key < 8]
        if kind == "feed":
            if 0 < x < self.skip(o):
                return "55T04"
            first = x and x - self.skip(o)
            return [[seq + self.skip(o), *change] for seq, change in enumerate(self.feeds[t, o][first:first + 1500], first + 1)]
        if kind == "free":
            return [[int(k in rows and rows[k][1] > 0)]]
        chosen = [row[0] for row in rows.values() if kind == "sum" or row[1] == k % 4]
        return [[len(chosen), sum(chosen)]]

    def take(self, entry):
        self.id, self.site, self.before, self.truncated, differences = entry["id"], entry["site"], {}, False, []
        for step, got in zip(entry["steps"], entry.get("answers") or itertools.repeat(None)):
            self.notice_skip(entry, *step, got)
            expected = self.step(*step, got)
            expected = expected if isinstance(expected, str) else [[None if value is None else str(value) for value in row] for row in expected]
            if got is not None and got != expected:
                first = next(pair for pair in itertools.zip_longest(got, [expected] if isinstance(expected, str) else expected) if pair[0] != pair[1])
                differences.append(f"{text_of(*step)} gave {first[0]}, and the model {first[1]}")
        differences += [f"link {o} {k} is an orphan" for o in OWNERS for k, row in self.rows["link", o].items() if self.before and row[1] not in self.rows["root", OWNERS[row[0] % 5]]]
        # TRUNCATE takes a number only if there has been a change since the last one.
        self.feeds["home", "C"] += [["gone"]] * (self.truncated and self.feeds["home", "C"][-1:] not in ([], [["gone"]]))
        changes = []
        for (t, o, k), old in sorted(self.before.items()):
            new, was_emptied = self.rows[t, o].get(k), self.truncated and t == "home"
            if old and (not new or was_emptied):
                self.earlier[t, o, k].append(old)
                old = None if was_emptied else old
            if new and was_emptied:
                self.rows[t, o][k] = (*new[:2], self.id, 0)
            if old or new:
                changes.append((t, o, "update" if old and new else "insert" if new else "delete", k, new and new[0]))
        for t, o, *change in sorted(changes, key=lambda change: ["delete", "update", "insert"].index(change[2])):
            self.feeds[t, o].append([entry["position"], *change])
        return differences

    def contents(self):
        return {(t, o, k, *row[:2]) for (t, o), rows in self.rows.items() for k, row in rows.items()}


def saved(path):
    tables = [table for table in json.load(open(f"{path}/manifest.json"))["tables"] if table["name"] != "marks"]
    return {(table["name"], fields[0], *map(int, fields[1:4])) for table in tables for line in open(f"{path}/{table['file']}") if (fields := line.split("\t"))}


def in_order():
    """The table `marks` gives each write's fate, and its feed the position of one whose client never learned it."""
    marked, placed = set(), {}
    for owner in SITES:
        marked |= {int(id) for id, in patiently(owner, f"SET tidemark.max_lag = 0; SELECT id FROM marks WHERE o = '{owner}'")}
        for site in SITES:
            feed = patiently(site, f"SET tidemark.max_lag = 0; SELECT key->>'id', position FROM tidemark.changes('marks', '{owner}', 0, 1000000)")
            placed |= {int(id): position for id, position in feed} if isinstance(feed, list) else {}
    # What a lost port answered in its last moments may be lost with it, or rest on what was.
    void = [entry for entry in history if lost and entry["site"] == "C" and entry.get("began", 0) > lost[0] - 1 and entry["id"] not in marked]
    counts.update("lost with the port" for entry in void if entry.pop("position", None) and entry["writes"])
    [entry.pop(key, None) for entry in void for key in ("answers", "told")]
    for entry in (entry for entry in history if entry["writes"]):
        if entry["id"] not in marked:
            wrong.extend([f"P1: {entry['id']} is lost"] * ("answers" in entry or "told" in entry))
            continue
        wrong.extend([f"P4: {entry['id']} took effect after {entry['errors']}"] * (not entry["doubt"] and "answers" not in entry))
        position = entry.setdefault("position", placed.get(entry["id"]))
        if not position:
            not_staged(f"no feed has the position of {entry['id']}")
        wrong.extend([f"P16, P74: {entry['id']} was told another position than its feed has"] * (placed.get(entry["id"], position) != position or position not in entry.get("told", position)))
        if "answers" not in entry and len(entry["tries"]) == 1:
            entry["answers"] = entry["tries"][0]
    return sorted((entry for entry in history if entry.get("position")), key=lambda entry: (entry["position"], not entry["writes"]))


def judge():
    order, model, due = in_order(), Model(), sorted(backups, reverse=True)
    if options.control:
        order.remove([entry for entry in order if entry["writes"] and entry["steps"][-1][:2] == ["put", "acct"]][20])
    writes = [entry for entry in order if entry["writes"]]
    places, earliest = [entry["position"] for entry in writes], [1e99]
    for entry in reversed(writes):
        earliest.append(min(earliest[-1], entry.get("acknowledged", 1e99)))
    first_missed = lambda position: earliest[len(writes) - bisect.bisect(places, position)]
    wrong.extend(["P16: two writers share a position"] * (len(set(places)) < len(places)))
    for entry in order:
        while due and due[-1][0] < entry["position"]:
            position, path, began = due.pop()
            wrong.extend([f"P113: {path} differs in {sorted(differs)[:3]}"] if (differs := saved(path) ^ model.contents()) else [])
            wrong.extend([f"P113: {path} lacks an acknowledged write"] * (first_missed(position) < began)), counts.update(["backups"])
        wrong.extend(f"P14, P22, P31: {entry['id']} at {entry['site']}, {entry['position']}: {difference}" for difference in model.take(entry))
        counts["writes" if entry["writes"] else "reads"] += 1
        counts.update(step[0] for step in entry["steps"] if step[0] in ("bulk", "change", "tie", "truncate"))
        counts["feeds in writers"] += entry["writes"] and any(step[0] == "feed" and rows for step, rows in zip(entry["steps"], entry.get("answers", [])))
        if not entry["writes"]:
            asked, missed = entry["setting"].split("'")[-2:][0], (entry["began"] - first_missed(entry["position"])) * 1000
            if ".at" in entry["setting"] and entry["position"] != asked or ".after" in entry["setting"] and entry["position"] < asked:
                wrong.append(f"P37, P38: {entry['id']} read at {entry['position']} under {entry['setting']}")
            if missed > 5 + (0 if "max_lag" in entry["setting"] else entry["lag"]):
                wrong.append(f"P33, P36: {entry['id']} missed a write of {missed:.0f} ms before, with a lag of {entry['lag']} under {entry['setting']}")
    wrong.extend(f"P23: a compare-and-set on a row of {o} failed, and no raised version explains it" for o in model.skipped - model.seen_raised)
    for site in set(map(writer, SITES)):
        for node, (t, o) in itertools.product(endpoints(folder)[site]["nodes"], [("home", "C"), *itertools.product(TABLES, OWNERS)]):
            got = patiently(site, f"SET tidemark.max_lag = 0; SELECT k, v, n FROM {t} WHERE o = '{o}' ORDER BY k", node)
            if got != [[str(k), str(row[0]), str(row[1])] for k, row in sorted(model.rows[t, o].items())] and (got != "55T03" or writer(o) == site):
                wrong.append(f"P1, P28: {node['name']} has {str(got)[:100]} in {t} of {o}")


def repeat_old_requests():
    done = [entry for entry in history if entry["writes"] and entry.get("position") and not entry["block"] and not (lost and entry["site"] == "C")]
    for entry in random.sample(done, min(len(done), 200)):
        with contextlib.closing(connect(entry["site"])) as connection:
            try:
                send(connection, entry), counts.update(["old repeats"])
            except Error as error:
                wrong.extend([f"P74: the late repeat of {entry['id']} got {error}"] * (error.code != "57014"))


def restore(path):
    given = {row[1] for entry in history if entry.get("position", "z") <= backups[-1][0] for step, rows in zip(entry["steps"], entry.get("answers", [])) if step[0] == "put" for row in rows}
    with cluster(first_file.replace("= 3\n", "= 1\n"), "--memory", "128") as (target, sites):
        done = tidemark(target, "restore", path)
        again = tidemark(target, "backup", f"{target}/../again")
        if done.returncode or again.returncode or saved(f"{target}/../again") != saved(path):
            return wrong.append(f"P115: the restored rows differ: {(done.stdout + done.stderr + again.stderr)[-400:]}")
        for name, site in sites.items():
            values = {value for value, in Connection(site["dsn"]).rows("SELECT nextval('s') FROM generate_series(1, 3000)")}
            wrong.extend([f"P89, P115: the restored {name} gives ids again"] * bool(values & given))


ends, versions, stale, leaving, lost = collections.Counter(), {}, set(), set(), []
first_file, group, holds = placement(options.lanes)
lost_owners, retirement = ["C", "G"][:1 + ("C" in group)] * options.lose, {}
with cluster(first_file, "--memory", "128") as (folder, _):
    story.append((time.time(), first_file))
    patiently("A", SCHEMA), time.sleep(1)
    for job, *arguments in [(client, site) for site in SITES * 3] + [(follow,), (migrate,), (back_up,)]:
        spawn(job, *arguments)
    if options.lose:
        time.sleep(8), struck.remove("C"), lost.append(time.time())
        for side in "B", "B,D", "A,B,D":
            fault(folder, "partition", "C", side, "--one-way"), time.sleep(random.random() * 0.4)
        fault(folder, "kill", "C"), time.sleep(4), fault(folder, "heal")
        retirement["began"] = time.time()
    options.calm or spawn(nemesis)
    if options.lose and insist("retire", "C", "--heir", "B", "--yes") and insist("retire", "C", "--heir", "B", "--yes", "--accept"):
        heirs["C"], group = "B", [member for member in group if member != "C"]
        retirement["position"] = patiently("B", "DELETE FROM acct WHERE o = 'C' AND k = -1; SHOW tidemark.position")[0][0]
    began, handovers = time.time(), [("C", "D"), ("D", "B")][options.lose:] * options.retire
    while time.time() < began + options.seconds and not wrong:
        time.sleep(4)
        if handovers and time.time() > began + options.seconds * (0.8 - 0.3 * len(handovers)):
            site, heir = handovers.pop(0)
            struck.remove(site), leaving.add(site), time.sleep(8)
            if insist("retire", site, "--heir", heir, "--yes"):
                heirs[site] = heir
                group = [member for member in group if member != site] or [heir]
        elif options.reshape:
            file, new_group, new_holds = placement(choice(["on", "off", "auto"]))
            open(f"{folder}/../next.toml", "w").write(file), story.append((time.time(), file))
            group = sorted({*group, *new_group})
            insist("apply", f"{folder}/../next.toml")
            group, holds = new_group, new_holds
    stopping.set(), [thread.join(90) for thread in threads]
    wrong += ["P50: a client never got an answer"] * any(thread.is_alive() for thread in threads)
    try:
        judge(), repeat_old_requests()
        backups and restore(backups[-1][1])
    finally:
        with open(f"{options.prefix}.jsonl", "w") as record:
            record.writelines(json.dumps(entry) + "\n" for entry in [dict(story=story, backups=backups, retirement=retirement), *history])
    check = tidemark(folder, "check")
    wrong += [f"P72: {check.stdout[-300:]}"] * bool(check.returncode)
    panics = subprocess.run(f"grep -ih -A1 panicked {folder}/logs/*", shell=True, capture_output=True, text=True).stdout
    wrong += [f"P99: {panics[:500]}"] * bool(panics)
    counts["reseeds"] = int(subprocess.run(f"cat {folder}/logs/* | grep -ci reseed", shell=True, capture_output=True, text=True).stdout)
    if wrong:
        print(*wrong[:20], tidemark(folder, "status").stdout, sep="\n"), shutil.copytree(f"{folder}/logs", f"{options.prefix}.logs", dirs_exist_ok=True)
if not wrong and not (counts["feeds in writers"] and counts["backups"] and (counts["reseeds"] or not options.reseed)):
    not_staged(f"it needs a writer that has read a feed, a backup, and with --reseed a reseed: {dict(counts)}")
verdict(wrong, f"{len(wrong)} broken {[what[:150] for what in wrong[:2]]}; {dict(counts)}")
