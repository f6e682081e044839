"""P16, P84, P171: long scans, cursors and bulk writes of ranges, under every kind of fault.

Cursors are fetched slowly, a few with pauses of over 20 s, beside other queries of their block. Each answer must be that of its
position, by the key, an index or from the end. `--control` hides a write from the judge, and must fail.
"""

import contextlib
import itertools
import random
import time
import zlib
from random import choice, randrange

from common import not_staged, verdict
from pq import Error
from turmoil import REFUSALS, Turmoil

KEYS = 24000
SCHEMA = """CREATE TABLE cargo (o text, k int, v int, u int, PRIMARY KEY (o, k));
            CREATE INDEX ON cargo (o, v, k); CREATE UNIQUE INDEX ON cargo (o, u)"""
WRITES = {
    "put": """INSERT INTO cargo SELECT '{owner}', k, (k + {id}) % 5, -k FROM generate_series({low}, {high}) k
              ON CONFLICT (o, k) DO UPDATE SET v = excluded.v""",
    "raise": "UPDATE cargo SET v = (v + 1) % 5 WHERE o = '{owner}' AND k BETWEEN {low} AND {high}",
    "delete": "DELETE FROM cargo WHERE o = '{owner}' AND k BETWEEN {low} AND {high}",
}
ROWS = "SELECT k, v FROM cargo WHERE o = '{owner}' AND "
IN_RANGE = ROWS + "k BETWEEN {low} AND {high} "
READS = {
    "forward": (IN_RANGE + "ORDER BY k", lambda rows: rows),
    "backward": (IN_RANGE + "ORDER BY k DESC", lambda rows: rows[::-1]),
    "first": (IN_RANGE + "ORDER BY k LIMIT 1", lambda rows: rows[:1]),
    "last": (IN_RANGE + "ORDER BY k DESC LIMIT 1", lambda rows: rows[-1:]),
    "by index": (ROWS + "v = 3 AND k + 0 BETWEEN {low} AND {high} ORDER BY k", lambda rows: [it for it in rows if it[1] == 3]),
    "by unique": (ROWS + "u BETWEEN -{high} AND -{low} ORDER BY u", lambda rows: rows[::-1]),
    "total": (
        f"SELECT count(*), coalesce(sum(k * v), 0) FROM ({IN_RANGE}) it",
        lambda rows: [(len(rows), sum(k * v for k, v in rows))],
    ),
}
world, ids = Turmoil(__doc__, ["cargo"]), itertools.count(1)
wrong, counts = world.wrong, world.counts


def draw(kinds, owner, lengths):
    low = choice([0, randrange(KEYS), randrange(KEYS)])
    return dict(kind=choice(list(kinds)), owner=owner, low=low, high=min(low + choice(lengths), KEYS - 1))


def digest(rows):
    return [len(rows), zlib.crc32(" ".join(f"{k},{v}" for k, v in rows).encode())]


def writer(home, lengths, pause):
    while not world.stopping.wait(random.random() * pause):
        id, site = next(ids), world.heirs.get(home, home)
        owner = choice([home, *"G" * (site in world.group)])
        entry = dict(id=id, steps=[draw([*WRITES, "put"], owner, lengths) for _ in range(choice([1, 1, 3]))], code="")
        world.history.append(entry)
        texts = [WRITES[step["kind"]].format(id=id, **step) for step in entry["steps"]]
        try:
            with contextlib.closing(world.connect(site)) as connection:
                connection.run("; ".join([*texts, f"INSERT INTO marks VALUES ('{home}', {id})"]))
        except Error as error:
            entry["code"] = error.code
            wrong.extend([f"P51: {entry} got {error}"] * (error.code not in REFUSALS | {"53200"}))


def read_block(connection):
    steps, answers = [draw(READS, choice("ABCG"), [300, 5000, KEYS]) for _ in range(2)], [[], []]
    first, second = (READS[step["kind"]][0].format(**step) for step in steps)
    if random.random() < 0.7:
        answers = [answer[2] for answer in connection.run(f"{first}; {second}")]
    else:
        connection.run(f"BEGIN READ ONLY; DECLARE slow NO SCROLL CURSOR FOR {first}")
        answers[0] = connection.rows(f"FETCH {choice([1, 300])} FROM slow")
        world.stopping.wait(random.choices([0, 1, 6, 22], [40, 10, 2, 1])[0])
        answers[1] = connection.rows(second)
        while rows := connection.rows(f"FETCH {choice([500, 4000])} FROM slow"):
            answers[0] += rows
            time.sleep(0.01)
        connection.run("COMMIT"), counts.update(["cursors"])
    position = connection.rows("SHOW tidemark.position")[0][0]
    for step, rows in zip(steps, answers, strict=True):
        world.history.append(step | dict(node=connection.node, position=position, answer=digest(rows)))


def reader(site):
    while not world.stopping.wait(random.random() * 0.1):
        try:
            with contextlib.closing(world.connect(site)) as connection:
                read_block(connection)
        except Error as error:
            counts.update([error.code])
            wrong.extend([f"P51: a read at {site} got {error}"] * (error.code not in REFUSALS | {"40001"}))


def judge():
    placed = {int(id): position for owner in "ABC" for id, position in world.feed("marks", owner, "key->>'id', position")}
    entries, model = [it for it in world.history if isinstance(it, dict)], {owner: [None] * KEYS for owner in "ABCG"}
    for entry in (it for it in entries if "id" in it and it["code"] not in (None, "40003")):
        wrong.extend([f"P1, P4: the feed belies {entry}"] * ((entry["code"] == "") != (entry["id"] in placed)))
    turns = [(it.get("position") or placed.get(it["id"]), "answer" in it, it) for it in entries]
    for _, is_read, entry in sorted((turn for turn in turns if turn[0]), key=lambda turn: turn[:2]):
        counts["reads" if is_read else "writes"] += 1
        if is_read:
            rows = enumerate(model[entry["owner"]][entry["low"] : entry["high"] + 1], entry["low"])
            due = digest(READS[entry["kind"]][1]([(k, v) for k, v in rows if v is not None]))
            wrong.extend([f"P16, P84, P171: {due} was due for {entry}"] * (due != entry["answer"]))
        elif not (world.options.control and counts["writes"] % 20 == 0):
            for step in entry["steps"]:
                values = model[step["owner"]]
                for k in range(step["low"], step["high"] + 1):
                    is_raised = step["kind"] == "raise" and values[k] is not None
                    values[k] = (k + entry["id"]) % 5 if step["kind"] == "put" else (values[k] + 1) % 5 if is_raised else None


with world.cluster(SCHEMA):
    for site in "ABC":
        world.spawn(writer, site, [2000, 8000, KEYS], 5), world.spawn(writer, site, [0, 3, 200], 0.5)
        world.spawn(reader, site), world.spawn(reader, site)
    world.run(), judge()
if not wrong and not (counts["writes"] and counts["cursors"]):
    not_staged(world.summary())
verdict(wrong, world.summary())
