"""P3, P89, P115, P136: no value of a sequence is shown twice, while every node draws and one client at each site sets it forward.

Blocks draw before and after a setval, under savepoints and beside DDL, and then commit, roll back, fail or hang up. Meanwhile nodes fail, a port is added,
one hands over and one is lost. Some setvals leap far, or past every site's values: no site may run out, and only two documented refusals are allowed.
A backup is restored at the end, and must give nothing that was shown before it began.
"""
import argparse, collections, json, random, threading, time
from random import choice
from common import cluster, not_staged, tidemark, verdict
from ledger import endpoints, fault, strike
from pq import Connection, Error

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seconds", type=int), parser.add_argument("prefix"), parser.add_argument("--lanes", default="off")
options = parser.parse_args()
shown, history, wrong, counts, stopping, heirs, struck, threads = {}, [], [], collections.Counter(), threading.Event(), {}, list("ABC"), []
threading.excepthook = lambda failure: wrong.append(f"the check itself failed: {failure.exc_value!r}")
# Far more than the clients can draw while a setval is on its way, so that each one goes forward.
LEAP = 20000
# One that passes all of a site's blocks halves the reserve, which has room for about 40. So after this many, no site has an excuse to run out.
FAR_LEAPS_MAX = 20
NO_ROOM, NOT_YET = "has no values left", "whose setval has passed all of this site's values"
CHANGES = ["ALTER SEQUENCE {s} INCREMENT 1", "ALTER SEQUENCE {s} INCREMENT 3", "ALTER SEQUENCE {s} CACHE 20", "ALTER SEQUENCE {s} RENAME TO aside; ALTER SEQUENCE aside RENAME TO {s}", "CREATE TABLE gone (k int); DROP TABLE gone"]


def cluster_file(sites, nodes=3):
    links = "".join(f"{a} = {{ {', '.join(f'{b} = 20' for b in sites if b > a)} }}\n" for a in sites[:-1])
    return "[sites]\n" + "".join(f"{site} = {nodes}\n" for site in sites) + f'[links]\n{links}[settings]\nlanes = "{options.lanes}"\n[copies.kept]\nC = ["A"]\n'


def connect(site):
    while site in heirs:
        site = heirs[site]
    if not (there := endpoints(folder).get(site)):
        raise Error(None, "it has been retired")
    node = choice(there["nodes"])
    return Connection(f"postgresql://{there['dsn'].split('//')[1].split('@')[0]}@{node['host']}:{node['port']}/tidemark?connect_timeout=2")


def send(connection, entry, text):
    entry["steps"].append(step := [time.time(), text])
    answers = connection.run(text)
    values = [int(row[0]) for _, columns, rows in answers if columns == ["drawn"] for row in rows]
    step += [time.time(), values[:1] + values[-1:]]
    for value in values:
        mark = (time.time(), entry)
        if (first := shown.setdefault((entry["sequence"], value), mark)) is not mark:
            wrong.append(f"P89: {value} was shown to {first[1]} and to {entry}")
    return values


def client(site, sets):
    """Only one client sets a sequence, so that its values rise."""
    connection, highest, settled, far_leaps = None, 0, 0, 0
    while not stopping.wait(random.random() * (0.3 if sets else 0.15)):
        s = sets or choice(["a", "b", "c"])
        history.append(entry := dict(site=site, sequence=s, steps=[]))
        single, is_far = f"SELECT nextval('{s}') AS drawn", False
        draw = lambda: choice([single, f"INSERT INTO kept SELECT '{site}', '{s}', nextval('{s}') RETURNING n AS drawn"] * 2 + [f"{single} FROM generate_series(1, 40)"])
        try:
            connection = connection or connect(site)
            if not sets and random.random() < 0.7:
                send(connection, entry, draw())
                continue
            texts = [draw() for _ in range(random.randrange(1, 4))] + ["SAVEPOINT p", "ROLLBACK TO p"] * (random.random() < 0.3)
            if sets:
                drawn, = send(connection, entry, single)
                wrong.extend([f"P92: a committed setval to {settled} came before {entry}"] * (drawn < settled))
                before, highest = highest, max(highest, drawn) + LEAP
                if is_far := far_leaps < FAR_LEAPS_MAX and random.random() < 0.07:
                    anywhere = max(value for name, value in list(shown) if name == s)
                    far_leaps, highest = far_leaps + 1, max(highest, choice([anywhere + LEAP, highest + 10 ** random.randrange(6, 16), 8 * 10**15]))
                texts += [f"SELECT setval('{s}', {highest}, {choice(['true', 'false'])})"] + [choice(CHANGES).format(s=s)] * (random.random() < 0.15)
            random.shuffle(texts)
            texts = ["BEGIN; SAVEPOINT p", *texts, choice(["COMMIT"] * 3 + ["ROLLBACK", "SELECT 1 / (random() * 0)::int", ""])]
            for text in ["; ".join(texts)] if random.random() < 0.3 else texts:
                send(connection, entry, text), time.sleep(random.random() * 0.03)
            counts["setvals"] += bool(sets)
            if sets and texts[-1] == "COMMIT":
                settled, counts["far setvals"] = highest, counts["far setvals"] + is_far
            if connection.in_block():
                connection = connection.close()
        except Error as error:
            entry["error"] = str(error)[:150]
            counts[error.code] += 1
            wrong.extend([f"P89: {entry}"] * (error.code in ("23505", "2200H") or (error.code or "")[:2] == "XX"))
            has_set = ["setval" in step[1] for step in entry["steps"]]
            if error.code == "0A000" and NO_ROOM in str(error) and has_set[-1]:
                # It has no effect, so a lower value still goes forward. If it had one, values would repeat.
                highest, counts["no room"] = before, counts["no room"] + 1
            elif error.code == "0A000" and not (any(has_set) and NOT_YET in str(error)):
                wrong.append(f"P92: {entry}")
            connection = connection and connection.close()


def nemesis():
    while not stopping.wait(random.uniform(0.5, 2)):
        with striking:
            history.append([time.time(), strike(folder, [choice(struck)], ["kill", "kill", "wipe", "pause", "kill-site", "cut"])])


def spawn(job, *arguments):
    threads.append(threading.Thread(target=job, args=arguments, daemon=True)), threads[-1].start()


def insist(*words):
    history.append([time.time(), *words])
    if not any(tidemark(folder, *words).returncode == 0 for _ in range(5)):
        wrong.append(f"P113, P118, P120: {words[0]} never ended")


striking = threading.Lock()
with cluster(cluster_file("ABC"), "--memory", "128") as (folder, _):
    connect("A").run("CREATE TABLE kept (o text, s text, n bigint, PRIMARY KEY (o, s, n)); CREATE SEQUENCE a; CREATE SEQUENCE b"), connect("C").run("CREATE SEQUENCE c"), time.sleep(1)
    [spawn(client, site, None) for site in "ABC" * 3], [spawn(client, site, site.lower()) for site in "ABC"], spawn(nemesis)
    time.sleep(options.seconds / 4), open(f"{folder}/../bigger.toml", "w").write(cluster_file("ABCD"))
    insist("apply", f"{folder}/../bigger.toml", "--timeout", "40"), struck.append("D"), [spawn(client, "D", None) for _ in range(2)]
    time.sleep(options.seconds / 4)
    with striking:
        struck.remove("B")
    insist("retire", "B", "--heir", "D", "--yes", "--timeout", "40"), heirs.update(B="D"), time.sleep(options.seconds / 4)
    with striking:
        struck.remove("C"), fault(folder, "partition", "C", "rest"), time.sleep(2), fault(folder, "kill", "C"), time.sleep(4), fault(folder, "heal")
        insist("retire", "C", "--heir", "A", "--yes"), insist("retire", "C", "--heir", "A", "--yes", "--accept"), heirs.update(C="A")
    time.sleep(options.seconds / 4)
    began = time.time()
    with striking:
        insist("backup", f"{folder}/../saved")
    stopping.set(), [thread.join(90) for thread in threads]
    with open(f"{options.prefix}.jsonl", "w") as record:
        record.writelines(json.dumps(entry) + "\n" for entry in history)
    with cluster(cluster_file("ABCD", 1), "--memory", "128") as (target, sites):
        done = tidemark(target, "restore", f"{folder}/../saved")
        wrong += [f"P115: {(done.stdout + done.stderr)[-400:]}"] * bool(done.returncode)
        before = {key for key, (at, _) in shown.items() if at < began}
        for name, s in [(name, s) for name in sites for s in "abc" if not done.returncode]:
            values = {(s, int(value)) for value, in Connection(sites[name]["dsn"]).rows(f"SELECT nextval('{s}') FROM generate_series(1, 3000)")}
            wrong += [f"P89, P115: the restored {name} gives {min(values & before)} again"] if values & before else []
            before |= values
print(*wrong[:10], sep="\n")
if not wrong and not counts["far setvals"]:
    not_staged(f"no block with a far setval committed: {dict(counts)}")
verdict(wrong, f"{len(wrong)} broken {[what[:150] for what in wrong[:2]]}; {len(shown)} values; {dict(counts)}")
