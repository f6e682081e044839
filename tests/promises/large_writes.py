"""P4 to P7, P27, P28, P73, P74, P84, P120: transactions of many MiB, which travel in pieces, beside small ones, changes of the schema and every kind of fault.

Each replaces a batch of rows, of its port or its group or both, under a request id. Some time out, some carry DDL, and all of unknown outcome are repeated.
Readers at every site must see each batch whole, by its key and by an index, and as it was at their position.
--control hides a write from the judge, and must end in DEFECT.
"""
import bisect, collections, contextlib, itertools, random, time
from random import choice, randrange
from common import not_staged, verdict
from pq import Error
from turmoil import REFUSALS, Turmoil

world, ids = Turmoil(__doc__, ["cargo"]), itertools.count(1)
wrong, counts = world.wrong, world.counts
CHANGES = ["CREATE INDEX IF NOT EXISTS by_id ON cargo (o, batch, id)", "DROP INDEX IF EXISTS by_id", "ALTER TABLE cargo ADD IF NOT EXISTS extra int DEFAULT 1",
           "ALTER TABLE cargo DROP IF EXISTS extra", "GRANT SELECT ON cargo TO clerk"]
LOOK = "SELECT o, batch, min(id), max(id), count(*), count(pad) FROM cargo {} GROUP BY o, batch"


def send(connection, entry):
    id, batch, (rows, width) = entry["id"], entry["batch"], entry["size"]
    texts = [text for o in entry["owners"] for text in (
        f"DELETE FROM cargo WHERE o = '{o}' AND batch = {batch} AND k > {rows}",
        f"""INSERT INTO cargo (o, batch, k, id, pad) SELECT '{o}', {batch}, g, {id}, repeat(md5(g || '-{id}'), {width}) FROM generate_series(1, {rows}) g
            ON CONFLICT (o, batch, k) DO UPDATE SET id = excluded.id, pad = excluded.pad""")]
    texts += entry["changes"] + [f"INSERT INTO marks VALUES ('{entry['site']}', {id})"]
    connection.run(f"SET statement_timeout = {choice([0, 0, 0, randrange(1, 1500)])}")
    connection.request_id = f"r{id}"
    *early, last = ["BEGIN", *texts, "COMMIT"] if entry["block"] else ["; ".join(texts)]
    [connection.run(text) for text in early]
    entry["sent"] = True
    connection.run(last)
    entry["acknowledged"] = entry["acknowledged"] or time.time()
    entry["positions"].append(connection.rows("SHOW tidemark.position")[0][0])


def writer(home, sizes, pause):
    while not world.stopping.wait(random.random() * pause):
        site = world.heirs.get(home, home)
        entry = dict(id=next(ids), site=site, batch=randrange(2) + 2 * (pause < 1), size=choice(sizes), owners=choice([[home]] + [["G"], [home, "G"]] * (site in world.group)),
                     changes=[choice(CHANGES)] * (random.random() < 0.15 * pause), block=random.random() < 0.3, doubt=False, acknowledged=False, positions=[], errors=[])
        world.history.append(entry)
        deadline, again = time.time() + 30, random.random() < 0.2
        while time.time() < deadline:
            entry["sent"] = False
            try:
                with contextlib.closing(world.connect(home)) as connection:
                    if connection.site != site and world.options.lose:  # A lost port's ids are lost with it.
                        break
                    send(connection, entry)
                if not again:
                    break
                again = False
            except Error as error:
                entry["errors"].append([time.time(), str(error)[:200]]), counts.update([error.code])
                entry["doubt"] |= entry["sent"] and error.code in (None, "40003")
                is_used = entry["doubt"] or entry["acknowledged"]
                if error.code == "55T05" and is_used:
                    entry["acknowledged"] = entry["acknowledged"] or time.time()
                    break
                wrong.extend([f"P19, P51: {entry}"] * (error.code not in REFUSALS | {"53200"} | ({"40001"} if entry["block"] else set())))
                if not is_used:
                    break
                time.sleep(0.2)


def reader(site):
    while not world.stopping.wait(random.random() * 0.4):
        owner, batch = choice("ABCG"), randrange(4)
        try:
            with contextlib.closing(world.connect(site)) as connection:
                rows = connection.rows(LOOK.format(f"WHERE o = '{owner}' AND batch = {batch}" + choice(["", " AND id > 0"])))
                world.history.append(dict(node=connection.node, at=time.time(), looked=[owner, batch], rows=rows, position=connection.rows("SHOW tidemark.position")[0][0]))
        except Error as error:
            wrong.extend([f"P51: a read at {site} got {error}"] * (error.code not in REFUSALS))


def judge():
    placed = {int(id): position for owner in "ABC" for id, position in world.feed("marks", owner, "key->>'id', position")}
    entries, states = [entry for entry in world.history if isinstance(entry, dict)], collections.defaultdict(list)
    writes = [entry for entry in entries if "id" in entry]
    for entry in (entry for entry in writes if entry["id"] in placed or not world.may_be_lost(entry["site"], entry["acknowledged"])):
        wrong.extend([f"P1: {entry} is lost"] * (entry["acknowledged"] and entry["id"] not in placed))
        wrong.extend([f"P4: {entry} took effect"] * (entry["id"] in placed and not entry["acknowledged"] and not entry["doubt"]))
        wrong.extend([f"P74: {entry} is at {placed.get(entry['id'])}"] * any(position != placed.get(entry["id"]) for position in entry["positions"]))
    for entry in sorted((entry for entry in writes if entry["id"] in placed), key=lambda entry: placed[entry["id"]]):
        counts["large" if entry["batch"] < 2 else "small"] += 1
        if world.options.control and counts["large"] == 5:
            continue
        for o in entry["owners"]:
            states[o, entry["batch"]].append((placed[entry["id"]], [[o, str(entry["batch"]), *[str(entry["id"])] * 2, *[str(entry["size"][0])] * 2]]))
    for entry in (entry for entry in entries if "looked" in entry and not world.may_be_lost(entry["node"][0], entry["at"])):
        earlier = states[tuple(entry["looked"])]
        due = earlier[at - 1][1] if (at := bisect.bisect(earlier, entry["position"], key=lambda state: state[0])) else []
        wrong.extend([f"P7, P16, P84: {due} was due for {entry}"] * (entry["rows"] != due)), counts.update(["reads"])
    last = sorted(earlier[-1][1][0] for earlier in states.values() if earlier)
    for node in (node for node in world.nodes() if node["name"][0] != "B"):
        held = sorted(world.patiently(node["name"][0], "SET tidemark.max_lag = 0; " + LOOK.format(""), node))
        wrong.extend([f"P28: {node['name']} has {held}, not {last}"] * (held != last))


with world.cluster("CREATE TABLE cargo (o text, batch int, k int, id int, pad text, PRIMARY KEY (o, batch, k)); CREATE ROLE clerk"):
    for site in "ABC":
        world.spawn(writer, site, [(20000, 2), (2000, 40), (500, 400), (3, 40000)], 2), world.spawn(writer, site, [(1, 1), (5, 1)], 0.1), world.spawn(reader, site)
    world.run(), judge()
if not wrong and not (counts["large"] and counts["reads"]):
    not_staged(world.summary())
verdict(wrong, world.summary())
