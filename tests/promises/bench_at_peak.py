"""P15, P16, P67, P130, P132: `bench` at its full load on the dense graph, while leaders and whole sites are killed, paused and cut off.

Besides bench's own invariants, every booking is judged by the feeds: it must have used the berth plans of its position, and a free slot.
A witness at each port reads the hottest sailings, alone and in writes under request ids. In the end every node must have the same rows.
Only that decides the verdict. The rates and times are printed apart, since they depend on the machine: the full load takes about 25 cores.
--control changes one booking in the record, and must end in DEFECT.
"""
import argparse, bisect, collections, contextlib, itertools, json, random, shutil, statistics, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from common import BIN, cluster, leader, not_staged, tidemark, verdict
from ledger import fault, wait_for_voters
from pq import Connection, Error

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("prefix"), parser.add_argument("--control", action="store_true")
for flag, default in dict(records="6000000", rate="25000", terminals="30000").items():
    parser.add_argument(f"--{flag}", default=default)
options = parser.parse_args()
WARMUP, CALM, FAULT, EVERY = 10, 8, 4, 8
# Each strikes a site of its own. NODE is that site's leader.
FAULTS = [("kill NODE", "start NODE"), ("pause NODE", "resume NODE"), ("partition NODE rest", "heal"), ("kill NODE, wipe NODE", "start NODE"),
          ("kill SITE", "start SITE"), ("pause SITE", "resume SITE"), ("partition SITE rest", "heal"), ("partition SITE rest --one-way", "heal")]
SECONDS = CALM + EVERY * len(FAULTS) + CALM
REFUSALS = {None, "40003", "53T01", "53200", "55T01", "55T02", "57014", "57P01", "57P03"}
ids, history, story, wrong, counts, stopping = itertools.count(1), [], [], [], collections.Counter(), threading.Event()
threading.excepthook = lambda failure: wrong.append(f"the check itself failed: {failure.exc_value!r}")


def connect(site, node=None):
    node, login = node or random.choice(sites[site]["nodes"]), sites[site]["dsn"].split("//")[1].split("@")[0]
    return Connection(f"postgresql://{login}@{node['host']}:{node['port']}/tidemark?connect_timeout=5")


def patiently(site, text, node=None, limit=120):
    deadline = time.time() + limit
    while True:
        try:
            with contextlib.closing(connect(site, node)) as connection:
                return connection.rows(f"SET statement_timeout = '100s'; SET tidemark.max_lag = 0; {text}")
        except Error as error:
            if error.code not in REFUSALS or time.time() > deadline:
                raise
            time.sleep(0.5)


def feed(table, site, columns):
    cursor = 0
    for after in itertools.count(0, 20000):
        rows = patiently(site, f"SELECT seq, cursor, position, {columns} FROM tidemark.changes('{table}', '{site}', '{cursor}', 20000)")
        wrong.extend([f"P29: the feed of {table} at {site} has a gap"] * ([int(row[0]) for row in rows] != list(range(after + 1, after + 1 + len(rows)))))
        yield from (row[2:] for row in rows)
        if len(rows) < 20000:
            return
        cursor = rows[-1][1]


def witness(site):
    connection = None
    while not stopping.wait(0.2):
        entry = dict(id=next(ids), site=site, other=random.choice(list(sites)), writes=random.random() < 0.5, doubt=False)
        history.append(entry)
        text = f"free FROM sailings WHERE port = '{entry['other']}' AND voyage = 1"
        text = f"SET tidemark.request_id = 'w{entry['id']}'; INSERT INTO seen SELECT '{site}', {entry['id']}, {text} RETURNING free" if entry["writes"] else f"SELECT {text}"
        while True:
            try:
                connection = connection or connect(site)
                entry["free"], entry["position"] = (answer[2][0][0] for answer in connection.run(f"{text}; SHOW tidemark.position")[-2:])
                break
            except Error as error:
                entry["doubt"] |= bool(connection) and error.code in (None, "40003")
                wrong.extend([f"P19, P51: a witness got {error}"] * (error.code not in REFUSALS))
                connection = connection and connection.close()
                if not (entry["writes"] and entry["doubt"]) or stopping.wait(0.2):
                    break


def strike(at, site, start, end):
    time.sleep(max(0, began + at - 2 - time.time()))
    node = "NODE" in start and leader(folder, site, sites[site]["nodes"])["name"] or ""
    start, end = (words.replace("NODE", node).replace("SITE", site) for words in (start, end))
    time.sleep(max(0, began + at - time.time()))
    if all(tidemark(folder, "fault", *words.split()).returncode == 0 for words in start.split(",")):
        story.append((time.time() - began, start))
    time.sleep(FAULT), fault(folder, *end.split())


def at_position(changes, position):
    return changes[bisect.bisect(changes, (position + "~",)) - 1]


def judge_bookings(site, plans):
    sold = set()
    for position, op, voyage, slot, route, revisions in feed("bookings", site, "op, key->>'voyage', key->>'slot', new_row->>'route', new_row->>'revisions'"):
        if op != ("delete" if (voyage, slot) in sold else "insert"):
            wrong.append(f"P15: an {op} of slot {slot} of voyage {voyage} at {site}, {position}")
        sold ^= {(voyage, slot)}
        if op == "insert" and position > loaded[site]:
            used = [at_position(plans[port, voyage], position) for port in [site, *route.split()]]
            counts["bookings"] += 1
            if sum(plan[1] for plan in used) != int(revisions) + (options.control and counts["bookings"] == 100) or not all(plan[2] for plan in used):
                wrong.append(f"P15, P16: the booking at {site}, {position} relied on revisions that add up to {revisions}, and the plans were {used}")
    wrong.extend([f"P29: the bookings of {site} are not those of their feed"] * ([[str(len(sold))]] != patiently(site, f"SELECT count(*) FROM bookings WHERE port = '{site}'")))


def judge_witnesses(site, free):
    kept = {int(id): (position, seen) for position, id, seen in feed("seen", site, "key->>'id', new_row->>'free'")}
    for entry in (entry for entry in history if entry["site"] == site):
        told = (entry["position"], entry["free"]) if "position" in entry else None
        if entry["writes"] and kept.get(entry["id"]) != told and (told or not entry["doubt"]):
            wrong.append(f"P1, P4, P74: {entry} is kept as {kept.get(entry['id'])}")
        if read := kept.get(entry["id"], told):
            counts["witnessed writes" if entry["writes"] else "witnessed reads"] += 1
            due = at_position(free[entry["other"]], read[0])
            wrong.extend([f"P14, P16: {entry} should have seen {due}"] * (due[1] != read[1]))


def judge_nodes(site):
    text = "SELECT port, count(*), sum(free::bigint * voyage) FROM sailings GROUP BY port UNION ALL SELECT port, sum(revision * voyage), sum(berth * voyage) FROM berth_plans GROUP BY port ORDER BY 1, 2, 3"
    own = f"SELECT count(*), sum(slot), sum(voyage) FROM slots WHERE port = '{site}' AND sold UNION ALL SELECT count(*), sum(slot), sum(voyage) FROM bookings WHERE port = '{site}'"
    for node in sites[site]["nodes"]:
        slots, bookings = patiently(site, own, node)
        wrong.extend([f"P15, P28: {node['name']} has the slots {slots} and the bookings {bookings}"] * (slots != bookings))
        yield str(patiently(site, text, node))


def judge():
    plans, free = collections.defaultdict(list), {}
    def read_history(site):
        for position, voyage, revision, is_open in feed("berth_plans", site, "key->>'voyage', new_row->>'revision', new_row->>'open'"):
            plans[site, voyage].append((position, int(revision), is_open == "true"))
        free[site] = [(position, left) for position, voyage, left in feed("sailings", site, "key->>'voyage', new_row->>'free'") if voyage == "1"]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(read_history, sites))
        list(pool.map(lambda site: (judge_bookings(site, plans), judge_witnesses(site, free)), sites))
        digests = {digest for site in pool.map(lambda site: list(judge_nodes(site)), sites) for digest in site}
    wrong.extend(["P28: the nodes' sailings or berth plans differ"] * (len(digests) != 1))


def print_times(run, settled):
    rate = lambda first, last: round(statistics.mean(second["completed"] for second in run["timeline"] if first < second["second"] <= last))
    print(f"times: {options.rate} a second were offered. Answered: {rate(0, CALM)} in the first calm, {rate(SECONDS - CALM, SECONDS)} in the last, {run['overall']['goodput']:.0f} in all")
    for at, what in sorted(story):
        if at + FAULT < SECONDS - 1:
            print(f"times: {rate(at, at + FAULT):6} a second during {what}, and {rate(at + FAULT, at + EVERY)} after")
    print(f"times: bench ended {settled:.0f} s after its load; refused: {run['overall']['refused']}; unfinished: {run['overall']['unfinished']}")


with cluster((Path(__file__).parent / "../../workloads/freight/dense.toml").read_text()) as (folder, sites):
    bench = [BIN, "bench", "--endpoints", f"{folder}/endpoints.json", "--records", options.records, "--settle", "180"]
    if subprocess.run([*bench, "--seconds", "0"]).returncode:
        not_staged("the rows could not be loaded")
    patiently("CNSHA", "CREATE TABLE IF NOT EXISTS seen (port text, id int, free int, PRIMARY KEY (port, id))")
    loaded = {site: patiently(site, f"INSERT INTO seen VALUES ('{site}', 0, 0) ON CONFLICT DO NOTHING; SHOW tidemark.position")[0][0] for site in sites}
    report = Path(f"{options.prefix}.json")
    report.unlink(missing_ok=True)
    load = ["--no-load", "--rate", options.rate, "--terminals", options.terminals, "--warmup", str(WARMUP), "--seconds", str(SECONDS), "--json", report]
    running = subprocess.Popen([*bench, *load], stderr=subprocess.PIPE, text=True)
    for line in running.stderr:
        print(line, end="", flush=True)
        if line.startswith("offering"):
            break
    else:
        not_staged("the terminals could not connect")
    began = time.time() + WARMUP
    strikes = zip(itertools.count(CALM, EVERY), random.sample(list(sites), len(FAULTS)), random.sample(FAULTS, len(FAULTS)))
    threads = [threading.Thread(target=strike, args=(at, site, *words), daemon=True) for at, site, words in strikes]
    threads += [threading.Thread(target=witness, args=(site,), daemon=True) for site in sites]
    [thread.start() for thread in threads], time.sleep(WARMUP + SECONDS), stopping.set()
    print(running.communicate()[1], flush=True)
    settled = time.time() - began - SECONDS
    [thread.join(60) for thread in threads]
    wrong += ["P50: a client never got an answer"] * any(thread.is_alive() for thread in threads)
    wrong += ["P53: not every node votes again"] * (not wait_for_voters(folder, 120))
    results = json.loads(report.read_text()) if report.exists() else dict(violations=["bench ended without a report"], runs=[])
    wrong += [f"P132: {violation}" for violation in results["violations"]]
    for run in results["runs"]:
        print_times(run, settled)
        wrong += [f"P19, P51: a terminal got {text}" for code, text in run["refusal_examples"].items() if code not in REFUSALS | {"lost"}]
    try:
        judge()
    except Error as error:
        wrong.append(f"P53: the rows cannot be read: {error}")
    panics = subprocess.run(f"grep -ih -A1 panicked {folder}/logs/*", shell=True, capture_output=True, text=True).stdout
    wrong += [f"P99: {panics[:500]}"] * bool(panics)
    Path(f"{options.prefix}.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in [dict(story=story), *history]))
    if wrong:
        print(*wrong[:20], tidemark(folder, "status").stdout, sep="\n"), shutil.copytree(f"{folder}/logs", f"{options.prefix}.logs", dirs_exist_ok=True)
if not wrong and (sum(at < SECONDS for at, _ in story) < len(FAULTS) or not counts["bookings"] or not counts["witnessed writes"]):
    not_staged(f"it needs every fault under load, bookings and witnesses: {story}, {dict(counts)}")
verdict(wrong, f"{len(wrong)} broken {[what[:150] for what in wrong[:2]]}; {len(story)} faults; {dict(counts)}")
