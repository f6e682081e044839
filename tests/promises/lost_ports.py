"""P160: migrations, `apply`, `--undo` and `retire` are cut short at random, and one or two of five ports are lost at any step.

The operator then does what docs/lost-port.md says. That must end, and every acknowledged row must be accounted for. One may be missing only if

- a lost port wrote it, no survivor read it, no surviving standby was awaited, and no later row of that client and table was kept; or
- no survivor held it under every file that was tried, and `retire` named its table and owner as incomplete.

No refused write or migration may be there, and all copies and catalogs must agree. `--control` deletes a row, and must fail.
"""

import argparse
import collections
import contextlib
import itertools
import json
import random
import re
import shutil
import subprocess
import threading
import time
import tomllib

from common import BIN, cluster, verdict
from pq import Connection, Error

SITES = "ABCDE"
# Each owner's `anchored` rows are at the next site under every file. `loose` ones come and go, and only a standby has `private` ones.
TABLES = ["anchored", "loose", "private"]
STAGES = ["announce", "clear", "fill", "fence", "switch", "settled"]
ANCHORS = dict(zip(SITES + "G", "BCDEAA", strict=True))
options = argparse.Namespace()


class Trial:
    program, retire_options = BIN, ()

    def __init__(self, seed):
        self.seed, self.dice, self.began = seed, random.Random(seed), time.monotonic()
        self.standbys = {site: self.dice.choice(SITES.replace(site, "")) for site in SITES if self.dice.random() < 0.6}
        self.settings = self.dice.choice(['lanes = "off"', 'lanes = "on"', "", 'lanes = "on"\noutages = "carry"'])
        self.delays = {pair: self.dice.choice([10, 30, 80]) for pair in itertools.combinations(SITES, 2)}
        self.ids, self.stopping, self.is_struck = itertools.count(1), threading.Event(), threading.Event()
        self.writes, self.migrations, self.commands, self.files, self.wrong = [], [], [], [], []
        self.seen, self.lost, self.handover, self.running = collections.defaultdict(set), [], None, None

    def draw_file(self):
        def some(but):
            return [site for site in SITES if site not in but and self.dice.random() < 0.3]

        def holders(table, owner):
            return {*writers[owner], *held.get((table, owner), ()), *self.standbys.get(owner, "")}

        group = sorted(self.dice.sample(SITES, self.dice.choice([1, 2, 2, 3])))
        writers = {owner: group if owner == "G" else [owner] for owner in ANCHORS}
        held = {("anchored", owner): {ANCHORS[owner], *some("")} - set(writers[owner]) for owner in ANCHORS}
        held |= {("loose", owner): set(some(writers[owner])) for owner in ANCHORS}
        lines = ["[sites]", *(f"{site} = {options.nodes}" for site in SITES), "[links]"]
        lines += [f"{one}.{other} = {delay}" for (one, other), delay in self.delays.items()]
        lines += ["[groups]", f"G = {group}", "[standby]", *(f"{site} = '{it}'" for site, it in self.standbys.items())]
        lines += ["[copies]", *(f"{table}.{owner} = {sorted(sites)}" for (table, owner), sites in held.items())]
        lines += ["[settings]", 'scope = "held"', f"order = {self.dice.sample(SITES, len(SITES))}", self.settings]
        self.files.append({(table, owner): holders(table, owner) for table in TABLES for owner in ANCHORS})
        return "\n".join(lines) + "\n"

    def note(self, text):
        self.commands.append(f"[{time.monotonic() - self.began:.2f}] {text}")

    def command(self, *words, limit=120):
        """Whether it succeeded, and what it said. It is killed after `limit` seconds."""
        self.note(f"$ {' '.join(words)}")
        process = subprocess.Popen(
            [self.program, *words, "--dir", self.folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        if words[0] in ("apply", "retire"):
            self.running = process
        (timer := threading.Timer(limit, process.kill)).start()
        said = process.communicate()[0]
        timer.cancel()
        self.note(f"{words[0]} ended with {process.returncode}: {said}")
        return process.returncode == 0, said

    def repeat(self, site, step, pause):
        connection, dice = None, random.Random(f"{self.seed}{site}{step.__name__}")
        while not self.stopping.wait(dice.uniform(0, 2 * pause)) and site not in self.lost:
            try:
                connection = connection or self.connect(site)
                step(site, connection, dice)
            except Error as error:
                if connection and error.code is None:
                    connection = connection.close()
                time.sleep(0.05)

    def connect(self, site):
        return Connection(self.sites[site]["dsn"])

    def attempt(self, record, entry, connection, text):
        record.append(entry := entry | {"outcome": "unknown", "at": round(time.monotonic() - self.began, 3)})
        try:
            entry |= {"position": connection.rows(f"{text}; SHOW tidemark.position")[0][0], "outcome": "acknowledged"}
        except Error as error:
            entry |= {"outcome": "unknown" if error.code in (None, "40003", "57P01") else "refused", "code": error.code}
            raise

    def insertion(self, table, owner, id):
        return f"INSERT INTO {table} (o, id) VALUES ('{owner}', {id})"

    def write(self, site, connection, dice, owners=None):
        id, owner, tables = next(self.ids), dice.choice(owners or site), dice.sample(TABLES, dice.randint(1, 3))
        is_awaited = owner == site and site in self.standbys and dice.random() < 0.2
        text = "; ".join(self.insertion(table, owner, id) for table in tables)
        entry = dict(id=id, site=site, owner=owner, tables=tables, is_awaited=is_awaited)
        self.attempt(self.writes, entry, connection, "SET LOCAL tidemark.await_standby = on; " * is_awaited + text)

    def write_for_others(self, site, connection, dice):
        """Refused unless the site is in the group, or is an heir by now."""
        self.write(site, connection, dice, ["G", *(it for it in [*self.lost, *(self.handover or "")[:1]] if it != site)])

    def read(self, site, connection, dice):
        table, owner = dice.choice(TABLES), dice.choice(list(ANCHORS))
        for (id,) in connection.rows(f"SELECT id FROM {table} WHERE o = '{owner}' ORDER BY id DESC LIMIT 20"):
            self.seen[table, int(id)].add(site)

    def migrate(self, site, connection, dice):
        name = f"m{next(self.ids)}"
        forms = [f"CREATE TABLE {name} (o text, {name} int, PRIMARY KEY (o, {name}))"]
        forms += [f"ALTER TABLE {table} ADD COLUMN {name} int DEFAULT 7" for table in TABLES]
        forms += [f"{forms[1]}; CREATE INDEX ON anchored (o, {name})"]
        self.attempt(self.migrations, dict(name=name, site=site), connection, dice.choice(forms))

    def operate(self):
        path = f"{self.folder}/../next.toml"
        while not self.is_struck.is_set():
            kind = self.dice.choices(["apply", "undo", "retire"], [5, 2, 1.5])[0]
            if kind == "retire" or self.handover:
                self.handover = self.handover or self.dice.sample(SITES, 2)
                words = ["retire", self.handover[0], "--heir", self.handover[1], "--yes"]
            elif kind == "apply":
                with open(path, "w") as file:
                    file.write(self.draw_file())
                words = ["apply", path]
            else:
                words = ["apply", "--undo"]
            self.command(*words, limit=self.dice.uniform(0.3, 5))
            self.is_struck.wait(self.dice.uniform(0, 0.5))

    def await_stage(self, dice, limit):
        """Until a site takes a step that is drawn at random."""
        site, deadline = dice.choice([it for it in SITES if it not in self.lost]), time.monotonic() + limit
        wanted = f'stage="{dice.choice(STAGES)}"'
        with contextlib.ExitStack() as stack:
            logs = [stack.enter_context(open(node["log"])) for node in self.sites[site]["nodes"]]
            for log in logs:
                log.read()
            while time.monotonic() < deadline:
                if any(wanted in log.read() for log in logs):
                    return self.note(f"{site} is at {wanted}")
                time.sleep(0.005)

    def lose(self, dice):
        """Often its stream first stops at one site, so that the copies differ."""
        site, deaf = dice.sample([it for it in SITES if it not in self.lost], 2)
        if dice.random() < 0.5:
            self.command("fault", "partition", site, deaf, "--no-detours")
            time.sleep(dice.uniform(0, 0.6))
        self.command("fault", "kill", site)
        self.lost.append(site)

    def in_force(self):
        with open(f"{self.folder}/resolved-cluster.toml", "rb") as file:
            return tomllib.load(file)

    def retire_lost(self, dice, striking):
        """As the manual says, but the first tries are cut short."""
        heirs = {}
        for attempt in range(12):
            is_over, lost = not striking.is_alive(), list(self.lost)
            retired = self.in_force().get("retired", {})
            able = [it for it in SITES if it not in [*lost, *retired, *(self.handover or "")[:1]]]
            heirs = {
                it: next(heir for heir in [retired.get(it), heirs.get(it), dice.choice(able)] if heir in able) for it in lost
            }
            words = [*lost, *(word for it in lost for word in ("--heir", heirs[it])), "--yes", "--lost", "--accept"]
            limit = dice.uniform(3, 8) if attempt < 2 and dice.random() < 0.5 else 120
            has_ended, said = self.command("retire", *words, *self.retire_options, "--timeout", "20", limit=limit)
            if has_ended and is_over:
                self.heirs = heirs
                return True
            if has_ended:
                striking.join()
            elif named := re.search(r"its heir is (\w)", said):
                heirs = dict.fromkeys(lost, heirs.get(named[1], named[1]))
            elif "apply --undo" in said:
                self.command("apply", "--undo", "--timeout", "5")
        self.wrong.append(f"{self.lost} cannot be retired: {said[-300:]}")

    def finish_handover(self):
        if not self.handover or self.handover[0] in self.lost:
            return True
        for _ in range(3):
            site, heir = self.handover
            has_ended, said = self.command("retire", site, "--heir", self.heirs.get(heir, heir), "--yes", "--timeout", "30")
            if has_ended:
                return True
        self.wrong.append(f"the handover {self.handover} cannot be finished: {said[-300:]}")

    def eventually(self, site, text):
        deadline = time.monotonic() + 20
        while True:
            try:
                with contextlib.closing(self.connect(site)) as connection:
                    return connection.rows(f"SET tidemark.max_lag = 0; {text}")
            except Error as error:
                if time.monotonic() > deadline:
                    raise Error(error.code, f"{site} does not answer {text}: {error}") from error
                time.sleep(0.2)

    def read_everything(self):
        """The rows of each table and owner at its writer, and the columns. Every other holder must have the same."""
        file, rows = self.in_force(), {}
        for table, owner in itertools.product(TABLES, ANCHORS):
            holders = holders_of(file, table, owner)
            self.eventually(holders[0], f"INSERT INTO {table} (o, id) VALUES ('{owner}', 0) ON CONFLICT DO NOTHING")
            if options.control and owner in file["sites"]:
                first = f"SELECT min(id) FROM {table} WHERE o = '{owner}' AND id > 0"
                self.eventually(owner, f"DELETE FROM {table} WHERE o = '{owner}' AND id = ({first})")
            for site in holders:
                ids = {int(id) for (id,) in self.eventually(site, f"SELECT id FROM {table} WHERE o = '{owner}'")}
                if differing := ids ^ rows.setdefault((table, owner), ids):
                    self.wrong.append(f"{table}/{owner} differs between {holders[0]} and {site} in {sorted(differing)[:5]}")
        query = "SELECT column_name FROM information_schema.columns WHERE table_schema = 'public'"
        columns = [{name for (name,) in self.eventually(site, query)} for site in file["sites"]]
        if any(it != columns[0] for it in columns):
            self.wrong.append("the catalogs differ")
        return rows, columns[0]

    def account_for(self, write, table, rows, last_kept, incomplete):
        """What became of one row. Capitals mean a broken promise."""
        id, site, owner, lost = write["id"], write["site"], write["owner"], set(self.lost)
        if id in rows[table, owner]:
            return "REFUSED AND THERE" if write["outcome"] == "refused" else "kept"
        was_read = bool(self.seen[table, id] - lost)
        if write["outcome"] != "acknowledged" and not was_read:
            return write["outcome"]
        # A standby that hands over ceases to be one.
        was_awaited = write["is_awaited"] and self.standbys[site] not in [*lost, *(self.handover or "")[:1]]
        holders = set.intersection(*(file[table, owner] for file in self.files)) - lost - set((self.handover or "")[:1])
        if not holders and (table, owner) in incomplete:
            return "declared incomplete"
        if site in lost and not was_read and not was_awaited and id > last_kept.get((site, table, owner), 0):
            return "still on its way"
        return "LOST"

    def judge(self, rows, columns):
        told = "\n".join(self.commands)
        incomplete = set(re.findall(r"^  (\w+), rows of (\w): (?!from the copy at \w$)", told, re.MULTILINE))
        parts = [(write, table) for write in self.writes for table in write["tables"]]
        last_kept = {(it["site"], table, it["owner"]): it["id"] for it, table in parts if it["id"] in rows[table, it["owner"]]}
        fates = collections.defaultdict(list)
        for write, table in parts:
            fates[self.account_for(write, table, rows, last_kept, incomplete)].append((table, write))
        self.wrong += [f"{len(its)} rows {fate}, first {its[0]}" for fate, its in fates.items() if fate.isupper()]
        for migration in self.migrations:
            if migration["outcome"] == ("refused" if migration["name"] in columns else "acknowledged"):
                self.wrong.append(f"the catalog belies {migration}")
        counts = {fate: len(its) for fate, its in fates.items()}
        return counts | {"migrations": sum(it["outcome"] == "acknowledged" for it in self.migrations)}

    def play(self):
        self.eventually("A", "; ".join(f"CREATE TABLE IF NOT EXISTS {it} (o text, id int, PRIMARY KEY (o, id))" for it in TABLES))
        steps = {self.write: 0.02, self.write_for_others: 0.04, self.read: 0.01, self.migrate: 3}
        clients = [start(self.repeat, site, step, pause) for site in SITES for step, pause in steps.items()]
        operator, dice = start(self.operate), random.Random(-self.seed)
        time.sleep(dice.uniform(1, 10))
        self.await_stage(dice, 6)
        self.lose(dice)
        second = dice.choice(["never", "at once", "during the retirement"])
        if second == "at once":
            self.lose(dice)
        time.sleep(dice.uniform(0, 2))
        self.is_struck.set()
        self.running.kill()
        operator.join()

        def strike_again(dice):
            if second == "during the retirement":
                self.await_stage(dice, 15)
                self.lose(dice)

        has_ended = self.retire_lost(dice, start(strike_again, random.Random(f"{self.seed} again"))) and self.finish_handover()
        time.sleep(1)
        self.stopping.set()
        for client in clients:
            client.join(30)
        return self.judge(*self.read_everything()) if has_ended else {}

    def run(self):
        counts = {}
        with cluster(self.draw_file(), "--memory", "128") as (self.folder, self.sites):
            try:
                counts = self.play()
            except Error as error:
                self.wrong.append(str(error))
            self.stopping.set()
            for node in (node for site in self.sites.values() for node in site["nodes"]):
                with open(node["log"]) as log:
                    self.wrong += re.findall(r"panicked at.*\n.*", log.read())[:1]
            if self.wrong:
                shutil.copytree(f"{self.folder}/logs", f"{options.out}.{self.seed}.logs", dirs_exist_ok=True)
        with open(f"{options.out}.{self.seed}.json", "w") as file:
            json.dump(dict(commands=self.commands, writes=self.writes, migrations=self.migrations), file)
        print(f"seed {self.seed}: lost {self.lost}, handover {self.handover}: {counts} {self.wrong or ''}", flush=True)
        return counts


def start(work, *arguments):
    (thread := threading.Thread(target=work, args=arguments, daemon=True)).start()
    return thread


def holders_of(file, table, owner):
    """A writer comes first."""
    writers = file["groups"].get(owner) or [file.get("retired", {}).get(owner, owner)]
    copies = [site for kind in ("copies", "report_copies") for site in file.get(kind, {}).get(table, {}).get(owner, [])]
    return [*writers, *copies, *file.get("standby", {}).get(owner, "")]


def main(kind, parser):
    parser.add_argument("trials", type=int)
    parser.add_argument("out", help="a prefix for the records")
    parser.add_argument("--seed", type=int, default=random.randrange(1, 10**6), help="of the first trial; it fixes no timing")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--control", action="store_true")
    parser.parse_args(namespace=options)
    failed, totals = {}, collections.Counter()
    for seed in range(options.seed, options.seed + options.trials):
        totals.update((trial := kind(seed)).run())
        if trial.wrong:
            failed[seed] = trial.wrong[0]
    verdict(failed, f"{failed or ''} {options.trials} trials: {dict(totals)}")


if __name__ == "__main__":
    main(Trial, argparse.ArgumentParser(description=__doc__))
