"""P4 to P6, P19, P66, P73 to P75, P86, P88, P120: pipelines under request ids, with COPY, Flush, row limits and locks, sent as raw messages.

Clients hang up midway or cancel, and then repeat the request at any node, with its COPY data cut into other pieces. Meanwhile nodes fail, columns and
indexes come and go, and two ports hand over. Each request must take effect once and whole or not at all, and all its answers must be those of that one time.
The record goes to PREFIX.jsonl.
"""
import argparse, collections, contextlib, ctypes, itertools, json, os, random, shutil, socket, struct, subprocess, threading, time
from common import cluster, not_staged, tidemark, verdict
from ledger import endpoints, strike
from pq import Connection, Error, I, P, lib

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seconds", type=int), parser.add_argument("prefix"), parser.add_argument("--lanes", default="off")
options = parser.parse_args()
TOML = f'''[sites]\nA = 3\nB = 3\nC = 3\n[links]\nA = {{ B = 20, C = 40 }}\nB = {{ C = 30 }}\n[groups]\nG = ["A", "B", "C"]\n[settings]\nlanes = "{options.lanes}"
[copies.totals]\nA = ["B"]\nB = ["C"]\nC = ["A"]\n[copies.lines]\nA = ["B"]\nC = ["A"]\n'''
SCHEMA = """CREATE TABLE totals (o text PRIMARY KEY, n bigint) WITH (tidemark.owner_column = o); CREATE TABLE lines (s bigserial PRIMARY KEY, o text, id int, step int, n bigint, pad text) WITH (tidemark.owner_column = 'o');
    CREATE INDEX ON lines (id); CREATE FUNCTION post(me text, request int, number int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE mine bigint; BEGIN
    UPDATE totals SET n = n + 1 WHERE o = me RETURNING n INTO mine; INSERT INTO lines (o, id, step, n) VALUES (me, request, number, mine); RETURN mine; END $$"""
TEXTS = dict(name="SELECT set_config('tidemark.request_id', $1, false)", post="SELECT post($1, $2, $3)", lock="SELECT pg_advisory_xact_lock($1::int)",
             draw="INSERT INTO lines (o, id, step) SELECT $1, $2, $3 FROM generate_series(1, 3) RETURNING s", copy="COPY lines (o, id, step, pad) FROM STDIN",
             own="SELECT count(*) FROM lines WHERE o = $1 AND id = $2")
CHANGES = ["ALTER TABLE lines ADD extra int DEFAULT 4", "ALTER TABLE lines DROP extra", "CREATE UNIQUE INDEX once ON lines (o, n)", "DROP INDEX once", "ALTER TABLE totals ADD extra text",
           "ALTER TABLE totals DROP extra", "ALTER TABLE lines ADD CONSTRAINT early CHECK (step < 9)", "ALTER TABLE lines DROP CONSTRAINT early"]
REFUSALS = {None, "40001", "40003", "42501", "53T01", "53200", "55000", "55P03", "55T01", "55T02", "55T03", "57014", "57P01", "57P03"}
ids, history, story, wrong, counts, stopping, heirs, struck = itertools.count(1), [], [], [], collections.Counter(), threading.Event(), {}, list("ABC")
threading.excepthook = lambda failure: wrong.append(f"the check itself failed: {failure.exc_value!r}")
lib.PQsocket.argtypes, lib.PQgetCancel.argtypes, lib.PQgetCancel.restype, lib.PQcancel.argtypes, lib.PQfreeCancel.argtypes = [P], [P], P, [P, P, I], [P]


def writer(site):
    return writer(heirs[site]) if site in heirs else site


def connect(site, node=None):
    if not (there := endpoints(folder).get(writer(site))):
        raise Error(None, "it has been retired")
    node = node or random.choice(there["nodes"])
    return Connection(f"postgresql://{there['dsn'].split('//')[1].split('@')[0]}@{node['host']}:{node['port']}/tidemark?connect_timeout=2&sslmode=disable")


def patiently(site, text, node=None, limit=60):
    deadline = time.time() + limit
    while True:
        try:
            with contextlib.closing(connect(site, node)) as connection:
                return connection.rows(text)
        except Error as error:
            if time.time() > deadline:
                return error.code
            time.sleep(0.2)


class Wire:
    """Takes over a connection once libpq has logged in."""

    def __init__(self, site):
        self.site, self.connection = writer(site), connect(site)
        self.socket = socket.socket(fileno=os.dup(lib.PQsocket(self.connection.handle)))
        self.socket.settimeout(40)
        self.reader, self.waiting, self.is_prepared = self.socket.makefile("rb"), b"", False

    def close(self):
        self.reader.close(), self.socket.close(), self.connection.close()

    def cancel(self):
        lib.PQcancel(handle := lib.PQgetCancel(self.connection.handle), ctypes.create_string_buffer(256), 256), lib.PQfreeCancel(handle)

    def put(self, kind, body=b""):
        self.waiting += kind + struct.pack("!i", len(body) + 4) + body

    def execute(self, name, *values, limits=(0,)):
        values = b"".join(struct.pack("!i", len(str(value))) + str(value).encode() for value in values), len(values)
        self.put(b"B", b"\0" + name.encode() + b"\0" + struct.pack("!hh", 0, values[1]) + values[0] + b"\0\0")
        [self.put(b"E", b"\0" + struct.pack("!i", limit)) for limit in limits]

    def send(self, last):
        self.put(last), self.socket.sendall(self.waiting)
        self.waiting = b""

    def read(self, answers, until):
        """Adds to `answers`, which has a list of values for each statement that has ended, and one for the next."""
        while True:
            if len(head := self.reader.read(5)) < 5:
                raise Error(None, "lost")
            kind, body = head[:1], self.reader.read(struct.unpack("!i", head[1:])[0] - 4)
            if kind == b"E":
                fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
                raise Error(fields[b"C"], fields[b"M"])
            answers[-1] += [body[6:].decode()] * (kind == b"D")
            answers += [[]] * (kind == b"C")
            if until(kind):
                return


def attempt(wire, entry, is_rude):
    answers, id, steps = [[]], entry["id"], entry["steps"]
    if not wire.is_prepared:
        [wire.put(b"P", f"{name}\0{text}\0".encode() + b"\0\0") for name, text in TEXTS.items()], wire.send(b"S"), wire.read(answers, lambda kind: kind == b"Z")
        wire.is_prepared = True
    mischief = random.choice(["hang up midway", "hang up", "cancel"]) if is_rude else None
    wire.execute("name", f"r{id}")
    for number, (kind, owner, size, flushes) in enumerate(steps):
        if kind == "copy":
            wire.execute("copy"), wire.send(b"H"), wire.read(answers, lambda kind: kind == b"G")
            data = f"{owner}\t{id}\t{number}\t{'x' * 100}\n".encode() * size
            cuts = [0, *sorted(random.randrange(len(data)) for _ in range(random.randrange(3))), len(data)]
            [wire.put(b"d", data[first:last]) for first, last in zip(cuts, cuts[1:])], wire.put(b"c")
        else:
            wire.execute(kind, *dict(lock=[id % 50], own=[owner, id]).get(kind, [owner, id, number]), limits=(2, 0) if kind == "draw" and id % 2 else (0,))
        if flushes:
            wire.send(b"H"), wire.read(answers, lambda _: len(answers) > number + 2)
            if mischief == "hang up midway":
                raise Error(None, mischief)
    entry["sent"] = True
    wire.send(b"S")
    if mischief:
        time.sleep(random.random() * random.choice([0.002, 0.05]))
        if mischief != "cancel":
            raise Error(None, mischief)
        wire.cancel()
    wire.read(answers, lambda kind: kind == b"Z")
    entry["answers"].append(answers[1:-1])


def client(home):
    wire = None
    while not stopping.wait(random.random() * 0.05):
        owners = [home] * 4 + ["G"]
        steps = [(random.choice(["post"] * 6 + ["draw", "copy", "own"] * 2 + ["lock"]), random.choice(owners), random.choice([1, 5, 100]), random.random() < 0.3) for _ in range(random.randrange(3))]
        steps.append((random.choice(["post", "draw", "copy"]), random.choice(owners), 2, random.random() < 0.2))
        history.append(entry := dict(id=next(ids), home=home, steps=steps, answers=[], errors=[], doubt=False, told=False))
        deadline, repeats = time.time() + 30, random.random() < 0.2
        while time.time() < deadline:
            entry["sent"] = False
            try:
                if not wire or wire.site != writer(home):
                    wire = wire and wire.close()
                    wire = Wire(home)
                attempt(wire, entry, is_rude := random.random() < 0.25)
                # A late cancel request could strike the connection's next statement.
                if is_rude or repeats:
                    wire = wire.close()
                if not repeats:
                    break
                repeats = False
            except (Error, OSError) as error:
                code, wire = getattr(error, "code", None), wire and wire.close()
                counts[code] += 1
                entry["errors"].append(str(error)[:200])
                is_used = entry["doubt"] or entry["answers"]
                if code == "55T05" and is_used:
                    entry["told"] = True
                    break
                if code not in REFUSALS or code == "40001" and not any(kind == "copy" or flushes for kind, _, _, flushes in steps) or isinstance(error, TimeoutError):
                    wrong.append(f"P19, P50, P51, P74: {entry}")
                    break
                entry["doubt"] |= entry["sent"] and code in (None, "40003")
                if not (entry["doubt"] or entry["answers"]) and random.random() < 0.5:
                    break
                time.sleep(0.03)
    # Other statements under a used id must have no effect.
    for entry in [entry for entry in history if entry["home"] == home and entry["answers"]][::50]:
        got = patiently(home, f"SET tidemark.request_id = 'r{entry['id']}'; SELECT post('{home}', {entry['id']}, 8)", limit=0)
        wrong.extend([f"P75: another request under the id of {entry} got {got}"] * (isinstance(got, list) or got not in REFUSALS | {"55T05", "55T06"}))


def migrate():
    while not stopping.wait(0.7):
        got = patiently(random.choice("ABC"), text := random.choice(CHANGES), limit=0)
        story.append((time.time(), text, got)), wrong.extend([f"P81: {text} got {got}"] * (isinstance(got, str) and got[:2] in ("23", "XX")))


def nemesis():
    while not stopping.wait(random.uniform(0.5, 3)):
        story.append((time.time(), strike(folder, [random.choice(struck)], ["kill", "kill", "wipe", "pause", "kill-site"] + ["cut", "one-way"] * (len(heirs) < 2))))


def judge():
    rows, by_request = [], collections.defaultdict(lambda: collections.defaultdict(list))
    for owner in "ABCG":
        site = "A" if owner == "G" else writer(owner)
        text = f"SET tidemark.max_lag = 0; SELECT s, o, id, step, n FROM lines WHERE o = '{owner}' ORDER BY s"
        own, *others = [patiently(site, text, node) for node in endpoints(folder)[site]["nodes"]]
        numbers, total = sorted(int(row[4]) for row in own if row[4]), int(patiently(site, f"SELECT n FROM totals WHERE o = '{owner}'")[0][0])
        wrong.extend([f"P28: the nodes differ on {owner}"] * (others != [own] * 2) + [f"P5, P14: {owner} counts {total}, and has {len(numbers)}"] * (numbers != list(range(1, total + 1))))
        rows += own
    wrong.extend(["P88, P89: an id is used twice"] * (len({row[0] for row in rows}) < len(rows)))
    [by_request[int(row[2])][int(row[3])].append(row) for row in rows]
    for entry in history:
        if not (kept := by_request.get(entry["id"])):
            wrong.extend([f"P1: {entry} is lost"] * bool(entry["answers"] or entry["told"]))
            continue
        sizes = {number: dict(post=1, draw=3, copy=size)[kind] for number, (kind, _, size, _) in enumerate(entry["steps"]) if kind in ("post", "draw", "copy")}
        if sizes != {number: len(lines) for number, lines in kept.items()} or not (entry["doubt"] or entry["answers"]):
            wrong.append(f"P4, P5, P73: {entry} left {str(dict(kept))[:300]}")
            continue
        due = [[""] if kind == "lock" else [str(sum(line[1] == owner for before in range(number) for line in kept[before]))] if kind == "own" else
               sorted(line[4 if kind == "post" else 0] for line in kept[number] if kind != "copy") for number, (kind, owner, _, _) in enumerate(entry["steps"])]
        wrong.extend(f"P20, P74: {entry} should have been answered {due}" for answers in entry["answers"] if list(map(sorted, answers)) != due)
        counts.update(["committed"] + ["answered again"] * (len(entry["answers"]) > 1) + ["settled"] * entry["doubt"])


with cluster(TOML, "--memory", "128") as (folder, _):
    patiently("A", SCHEMA)
    [patiently("A" if owner == "G" else owner, f"INSERT INTO totals VALUES ('{owner}', 0)") for owner in "ABCG"], time.sleep(1)
    threads = [threading.Thread(target=job, args=arguments, daemon=True) for job, *arguments in [(client, site) for site in "ABC" * 3] + [(migrate,), (nemesis,)]]
    [thread.start() for thread in threads]
    for site, heir in ("C", "B"), ("B", "A"):
        time.sleep(max(0, options.seconds * 0.4 - 8)), struck.remove(site), time.sleep(8)
        if not any(tidemark(folder, "retire", site, "--heir", heir, "--yes", "--timeout", "40").returncode == 0 for _ in range(5)):
            wrong.append(f"P120: the retirement of {site} never ended")
            break
        heirs[site] = heir
        story.append((time.time(), f"retired {site}"))
    time.sleep(options.seconds * 0.2), stopping.set(), [thread.join(90) for thread in threads]
    wrong += ["P50: a client never got an answer"] * any(thread.is_alive() for thread in threads)
    with open(f"{options.prefix}.jsonl", "w") as record:
        record.writelines(json.dumps(entry) + "\n" for entry in [dict(story=story), *history])
    judge()
    panics = subprocess.run(f"grep -ih -A1 panicked {folder}/logs/*", shell=True, capture_output=True, text=True).stdout
    wrong += [f"P99: {panics[:500]}"] * bool(panics)
    if wrong:
        print(*wrong[:20], sep="\n"), shutil.copytree(f"{folder}/logs", f"{options.prefix}.logs", dirs_exist_ok=True)
if not wrong and not (counts["answered again"] and counts["settled"]):
    not_staged(f"it needs repeats, and outcomes that were unknown: {dict(counts)}")
verdict(wrong, f"{len(wrong)} broken {[what[:150] for what in wrong[:2]]}; {dict(counts)}")
