"""P147 to P154: prepared bookings under `outages = "carry"`, beside replans, sell-outs, DDL, changes of placement and a retirement, on five ports.

Each booking stores what it saw of another port's plan and room, and of a function that is replaced. The feeds say what it should have seen.
With --standby, A stands by for B, whose clients wait for it: then nothing that was answered may be lost with B, and --lose needs that.
With --disks the faults are one slow or hung disk of a port, and its leader killed meanwhile. --flip changes `outages` with each `apply`.
With --blocks most bookings are sent a statement at a time.
"""

import bisect
import collections
import contextlib
import itertools
import json
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path
from random import choice, randrange

from common import status, tidemark, verdict
from ledger import fault
from pq import Error
from turmoil import REFUSALS, Turmoil

PORTS, KEYS = "ABCDE", 6
FEE = "CREATE OR REPLACE FUNCTION fee() RETURNS bigint LANGUAGE sql IMMUTABLE AS $$ SELECT {}::bigint $$"
SCHEMA = f"""CREATE TABLE plans (o text, k int, n bigint NOT NULL, PRIMARY KEY (o, k)); CREATE TABLE stock (o text, k int, free int NOT NULL, PRIMARY KEY (o, k));
CREATE TABLE sales (o text, id bigint, saw text, PRIMARY KEY (o, id)); {FEE.format(0)};
CREATE FUNCTION book(me text, new_id bigint, you text, which int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE plan bigint; room int := 0; remaining int; told text;
BEGIN
  SELECT n INTO plan FROM plans WHERE o = you AND k = which;
  IF EXISTS (SELECT 1 FROM stock WHERE o = you AND k = which AND free > 0) THEN room := 1; END IF;
  UPDATE stock SET free = CASE WHEN free = 0 THEN 12 ELSE free - 1 END WHERE o = me AND k = which RETURNING free INTO remaining;
  told := plan || ' ' || room || ' ' || remaining || ' ' || fee();
  INSERT INTO sales VALUES (me, new_id, told);
  RETURN told;
END $$"""
CALLS = {
    "book": "SELECT book($2, $3, $4, $5), tidemark.request_id($1)",
    "replan": "UPDATE plans SET n = $3 WHERE o = $2 AND k = $4 RETURNING n, tidemark.request_id($1)",
}
READ = "SELECT (SELECT n FROM plans WHERE o = $1 AND k = $2), (SELECT free FROM stock WHERE o = $3 AND k = $2), fee()"


class Carried(Turmoil):
    outages = "refuse"

    def cluster_file(self):
        alive = [site for site in PORTS if site not in self.heirs]
        self.outages = "refuse" if self.options.flip and self.outages == "carry" else "carry"
        text = "[sites]\n" + "".join(f"{site} = {3 if site in 'ABC' else 1}\n" for site in alive) + "[links]\n"
        text += "".join(
            f"{a} = {{ {', '.join(f'{b} = {20 + 10 * (ord(b) - ord(a))}' for b in alive if b > a)} }}\n" for a in alive[:-1]
        )
        text += (
            "[retired]\n" + 'B = "A"\n' * bool(self.heirs) + '[standby]\nB = "A"\n' * (self.options.standby and not self.heirs)
        )
        text += f'[settings]\nlanes = "on"\noutages = "{self.outages}"\norder = {json.dumps(random.sample(alive, len(alive)))}\n'
        for table in "plans", "stock":
            text += f"[copies.{table}]\n" + "".join(
                f"{owner} = {json.dumps([site for site in alive if site != self.heirs.get(owner, owner)])}\n" for owner in PORTS
            )
        return text + "[copies.sales]\n"

    def strike(self, site, long_pauses):
        if self.options.disks:
            return self.hang_disk(site)
        if random.random() < 0.3 or self.options.power:
            return super().strike(site, long_pauses)
        site = choice([site, site, "D", "E"])
        start, end = choice(
            [(["partition", site, "rest"], ["heal"])] * 3
            + [
                (["kill", site], ["start", site]),
                (["pause", site], ["resume", site]),
                (["partition", *random.sample([site, "rest"], 2), "--one-way"], ["heal"]),
                (["partition", f"{site},{choice('DE'.replace(site, ''))}", "rest"], ["heal"]),
            ]
        )
        fault(self.folder, *start), self.note("fault", *start), (began := time.time()), time.sleep(random.uniform(0.5, 3))
        if random.random() < 0.3 and (name := status(self.folder, choice("AC".replace(site, "")))["leader"]):
            self.note("fault", "kill", name), fault(self.folder, "kill", name), fault(self.folder, "start", name)
        time.sleep(random.uniform(0, 2)), absences.append((site, began + 0.7, time.time())), fault(self.folder, *end)
        [self.await_voters(site) for site in list(self.struck)], self.note("healed"), self.counts.update(["faults"])

    def hang_disk(self, site):
        leading, is_slow, end = status(self.folder, site)["leader"], random.random() < 0.4, time.time() + 5
        name = choice([leading, None]) or f"{site}-{randrange(1, 4)}"
        self.note("fault", "slow disk" if is_slow else "hung disk", name, leading)
        while time.time() < end:
            Path(hung.name, name).touch(), time.sleep(0.15 if is_slow else 5), Path(hung.name, name).unlink(), time.sleep(0.004)
        disk_faults.append((site, name == leading, is_slow, end - 5, end))
        if leading:
            (
                Path(hung.name, name).touch(),
                time.sleep(0.2),
                fault(self.folder, "kill", leading),
                Path(hung.name, name).unlink(),
                fault(self.folder, "start", leading),
            )
        self.await_voters(site), self.counts.update(["faults"])


run, ids, writes, reads, absences, disk_faults = (
    Carried(__doc__, [], flags=["--standby", "--disks", "--flip", "--blocks"]),
    itertools.count(1),
    [],
    [],
    [],
    [],
)
if run.options.disks:
    hung = tempfile.TemporaryDirectory()
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-O2", "-o", f"{hung.name}/hung.so", Path(__file__).with_name("hung_syncs.c")], check=True
    )
    os.environ |= {"LD_PRELOAD": f"{hung.name}/hung.so", "HUNG_FOLDER": hung.name}


def connect(site):
    connection = run.connect(site)
    if run.options.standby and connection.site == "B":
        connection.run("SET tidemark.await_standby = on")
    return connection


def send(connection, entry):
    if entry["kind"] == "ddl":
        connection.run(
            f"SET tidemark.request_id = 'r{entry['id']}'; {entry['text']}; INSERT INTO sales VALUES ('{entry['owner']}', {entry['id']}, 'ddl')"
        )
        answer = "ddl"
    elif entry["is_block"]:
        answer = book_stepwise(connection, entry)
    else:
        parameters = [f"r{entry['id']}", entry["owner"], entry["id"], *[entry["other"]] * (entry["kind"] == "book"), entry["k"]]
        answer = connection.run_prepared(CALLS[entry["kind"]], parameters)[0][2][0][0]
    if entry.setdefault("answer", answer) != answer:
        run.wrong.append(f"P74: {entry} was repeated as {answer}")
    entry["outcome"] = "committed"
    entry.setdefault("answered", time.time()), entry.setdefault("node", connection.node)


def book_stepwise(connection, entry):
    """As an ORM does, with no request id. A block that loses is tried again at once, so that it gets a turn at its rows."""
    theirs, mine, is_blind = (
        f"WHERE o = '{entry['other']}' AND k = {entry['k']}",
        f"WHERE o = '{entry['owner']}' AND k = {entry['k']}",
        random.random() < 0.3,
    )

    def value(text):
        return int(connection.run_prepared(text)[0][2][0][0])

    for tries_left in reversed(range(6)):
        try:
            entry["began"], _ = time.time(), connection.run("BEGIN")
            plan, room, fee = (
                value(f"SELECT n FROM plans {theirs}"),
                value(f"SELECT count(*) FROM stock {theirs} AND free > 0"),
                value("SELECT fee()"),
            )
            if is_blind:
                remaining = value(f"UPDATE stock SET free = CASE WHEN free = 0 THEN 12 ELSE free - 1 END {mine} RETURNING free")
            else:
                free = value(f"SELECT free FROM stock {mine}{choice(['', ' FOR UPDATE'])}")
                connection.run(f"UPDATE stock SET free = {(remaining := free - 1 if free else 12)} {mine}")
            told = f"{plan} {room} {remaining} {fee}"
            connection.run(f"INSERT INTO sales VALUES ('{entry['owner']}', {entry['id']}, '{told}')"), connection.run("COMMIT")
            return run.counts.update(["blocks"]) or told
        except Error as error:
            if connection.in_block():
                connection.run("ROLLBACK")
            if error.code != "40001" or not tries_left:
                raise
            run.counts["blocks that lost"] += 1


def settle(entry):
    """Repeats it until it is answered."""
    deadline = time.time() + 100
    while time.time() < deadline:
        try:
            with contextlib.closing(connect(entry["owner"])) as connection:
                return send(connection, entry), run.counts.update(["repeats"])
        except Error as error:
            entry["error"] = str(error)
            # Only part of an unanswered request may have left a lost port. It is then neither confirmed nor run again.
            was_at_lost_port = entry["first_site"] == "B" and run.may_be_lost("B", entry["began"])
            if error.code == "55T07" and entry["outcome"] == "unknown" and was_at_lost_port:
                return run.counts.update(["in doubt"])
            if error.code not in REFUSALS | {"55000"}:
                break
            time.sleep(0.3)
    run.wrong.append(f"P53, P74: {entry} could not be repeated")


def may_lack_rows(entry):
    """Every port holds all that a booking reads, until B's retirement has begun."""
    return "B" not in run.struck and "B" in (entry["owner"], entry["other"])


def write(connection, site, kind):
    entry = dict(
        id=next(ids),
        kind=kind,
        owner=site,
        first_site=connection.site,
        other=choice(PORTS.replace(site, "")),
        k=randrange(3 if kind == "replan" else KEYS),
        began=time.time(),
        outcome="refused",
    )
    entry["is_block"] = kind == "book" and run.options.blocks and random.random() < 0.8
    if kind == "ddl":
        entry["text"] = f"{FEE.format(entry['id'])}; " + choice(
            [
                f"ALTER TABLE {choice(['plans', 'stock'])} ADD c{entry['id']} int DEFAULT 1",
                "SELECT 1",
                "CREATE INDEX IF NOT EXISTS by_n ON plans (o, n)",
                "DROP INDEX IF EXISTS by_n",
            ]
        )
    writes.append(entry), run.history.append(entry)
    try:
        send(connection, entry)
        random.random() < 0.02 and not entry["is_block"] and settle(entry)
    except Error as error:
        entry["error"] = str(error)
        run.counts[f"{kind} {error.code}"] += 1
        run.wrong += [f"P51: {entry}"] * (
            error.code not in REFUSALS - {"55T03"} | ({"40001"} if entry["is_block"] else set())
            and not (error.code == "55000" and run.has_begun_handover)
            and not (error.code == "55T03" and may_lack_rows(entry))
        )
        if error.code in (None, "40003", "57P01"):
            entry["outcome"] = "unknown"
            entry["is_block"] or run.spawn(settle, entry)
        raise
    time.sleep(random.random() * {"book": 0.06, "replan": 1.5, "ddl": 8}[kind])


def read(connection, site, _):
    asked = [choice(PORTS), randrange(KEYS), choice(PORTS)]
    began, answer = time.time(), connection.run_prepared(READ, asked)[0][2][0]
    reads.append(
        dict(
            site=connection.site,
            node=connection.node,
            began=began,
            asked=asked,
            answer=answer,
            position=connection.rows("SHOW tidemark.position")[0][0],
        )
    )
    run.history.append(reads[-1]), time.sleep(random.random() * 0.1)


def client(job, site, kind):
    while not run.stopping.wait(0.1):
        with contextlib.suppress(Error), contextlib.closing(connect(site)) as connection:
            while not run.stopping.is_set():
                try:
                    job(connection, site, kind)
                except Error as error:
                    if error.code not in ("55T01", "55T02"):
                        raise
                    time.sleep(0.5 if kind == "ddl" else 0.03)


def judge():
    states, sales, replans = collections.defaultdict(list), {}, {}
    for owner in PORTS:
        for table, column in ("plans", "n"), ("stock", "free"):
            for position, row in run.feed(table, owner, "position, new_row::text"):
                states[table, owner, (row := json.loads(row))["k"]].append((position, row[column]))
                replans |= {row["n"]: (position, str(row["n"]))} if table == "plans" else {}
        changes = [(position, json.loads(row)) for position, row in run.feed("sales", owner, "position, new_row::text")]
        sales |= {row["id"]: (position, row["saw"]) for position, row in changes}
    states["fee"] = sorted([("", 0)] + [(position, id) for id, (position, saw) in sales.items() if saw == "ddl"])
    if run.options.control:
        states["plans", "C", 0].pop(len(states["plans", "C", 0]) // 2)

    def at(key, position, own=True):
        return states[key][bisect.bisect(states[key], (position, 1e99 if own else -1e99)) - 1][1]

    answered = collections.defaultdict(list)
    for entry in writes:
        entry["position"], saw = (replans if entry["kind"] == "replan" else sales).get(entry["id"], (None, None))
        if entry["outcome"] != "unknown" and saw != entry.get("answer"):
            run.wrong.append(f"P1, P4, P151: {entry} is stored as {saw}")
        if entry["kind"] == "replan" and entry["position"] and "answered" in entry:
            answered[entry["owner"], entry["k"]].append(entry)
    for entry in (entry for entry in writes if entry["kind"] == "book" and entry["position"]):
        owner, other, k, position = entry["owner"], entry["other"], entry["k"], entry["position"]
        free = at(("stock", owner, k), position, own=False)
        due = f"{at(('plans', other, k), position)} {int(at(('stock', other, k), position) > 0)} {free - 1 if free else 12} {at('fee', position)}"
        run.wrong += [f"P14, P147: {entry} should have seen {due}"] * (due != sales[entry["id"]][1])
        # No write waits for a port that is lost, so that one may book from old plans.
        late = [
            plan
            for plan in answered[other, k]
            if plan["answered"] < entry["began"] and plan["position"] > position and not run.may_be_lost(owner, entry["began"])
        ]
        run.wrong += [f"P26, P147: {entry} missed {plan}" for plan in late[:1]]
        run.counts["bookings"] += 1
        run.counts["bookings that read a lost port"] += any(
            other == site and began < entry["began"] and entry.get("answered", end) < end for site, began, end in absences
        )
    for entry in reads:
        (planner, k, seller), position = entry["asked"], entry["position"]
        due = [str(at(key, position)) for key in (("plans", planner, k), ("stock", seller, k), "fee")]
        run.wrong += [f"P16, P153: {entry} should have seen {due}"] * (
            due != entry["answer"] and not run.may_be_lost(entry["site"], entry["began"])
        )
    for node in run.nodes():
        for table, column in ("plans", "n"), ("stock", "free"):
            held = run.patiently(node["name"][0], f"SET tidemark.max_lag = 0; SELECT o, k, {column} FROM {table}", node)
            run.wrong += [f"P28: {node['name']} has {held} in {table}"] * (
                sorted(held) != [[o, str(k), str(states[table, o, k][-1][1])] for o in PORTS for k in range(KEYS)]
            )
    for site, leads, is_slow, began, end in disk_faults:
        times = sorted(
            [began, end] + [e["answered"] for e in writes if e["owner"] == site and began < e.get("answered", 0) < end]
        )
        name = f"longest ms with no commit beside a {'slow' if is_slow else 'hung'} {'leader' if leads else 'follower'}"
        run.counts[name] = max(run.counts[name], int(1000 * max(b - a for a, b in zip(times, times[1:], strict=False))))
        run.wrong += [f"P152: {site} committed nothing beside one bad disk at {began}"] * (len(times) == 2)
    run.counts.update(reads=len(reads), replans=len(replans), migrations=len(states["fee"]) - 1)


with run.cluster(SCHEMA):
    for site in PORTS:
        run.patiently(
            site,
            f"""INSERT INTO plans SELECT '{site}', k, 0 FROM generate_series(0, {KEYS - 1}) k ON CONFLICT DO NOTHING;
            INSERT INTO stock SELECT '{site}', k, CASE WHEN k IN (0, 3) THEN 12 ELSE 1000000 END FROM generate_series(0, {KEYS - 1}) k ON CONFLICT DO NOTHING""",
        )
    time.sleep(2)
    for site in PORTS:
        (
            [
                run.spawn(client, write, site, kind)
                for kind in ["book"] * (8 if site in "ABC" else 2) + ["replan"] + ["ddl"] * (site in "AC")
            ],
            run.spawn(client, read, site, "read"),
        )
    run.run()
    try:
        judge()
    except Error as error:
        run.wrong.append(f"P53: the rows cannot be read: {error}")
    check = tidemark(run.folder, "check")
    run.wrong += [f"P72: {check.stdout[-300:]}"] * bool(check.returncode)
    run.wrong += [f"P99: {line}" for node in run.nodes() for line in open(node["log"]) if "panicked" in line]
    run.wrong and print(tidemark(run.folder, "status").stdout)
verdict(run.wrong, run.summary())
