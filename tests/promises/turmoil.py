"""What locks.py, generations.py, large_writes.py and overlaps.py share: three ports with a group, every kind of fault, changes of placement, and a retirement.

With --storm each port also has short faults of its own, all the time. With --lose the port is lost, and does not hand over.
With --power the faults are power cuts of a node, a port or all, which throw away whatever was not synced. The record goes to PREFIX.jsonl.
"""
import argparse, collections, contextlib, json, os, random, shutil, signal, sys, threading, time
from random import choice
from common import cluster, is_alive, status, tidemark
from ledger import endpoints, fault, strike, wait_for_voters
from pq import Connection, Error

sys.path.append(f"{os.path.dirname(os.path.abspath(__file__))}/../power")
from power import Disk

# What a fault or a change of placement may cause.
REFUSALS = {None, "40003", "42501", "53T01", "55T01", "55T02", "55T03", "57014", "57P01", "57P03"}


class Turmoil:
    """Every site has a copy of every owner's rows of `tables`, and a report copy of `marks`. Halfway, B is retired, and A is its heir."""

    def __init__(self, description, tables, settings="", flags=()):
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("seconds", type=int), parser.add_argument("prefix"), parser.add_argument("--lanes", default="off")
        parser.add_argument("--group", default="AC", help="the members of G, with A among them")
        for flag in "--storm", "--lose", "--power", "--control", *flags:
            parser.add_argument(flag, action="store_true")
        self.options, self.tables, self.settings = parser.parse_args(), tables, settings
        self.history, self.wrong, self.counts, self.threads, self.heirs, self.struck = [], [], collections.Counter(), [], {}, list("ABC")
        self.stopping, self.striking = threading.Event(), threading.Lock()
        self.group, self.lost_at, self.site_locks = self.options.group, None, {site: threading.Lock() for site in "ABC"}
        self.has_begun_handover = False
        threading.excepthook = lambda failure: self.wrong.append(f"the check itself failed: {failure.exc_value!r}")

    def cluster_file(self):
        alive = [site for site in "ABC" if site not in self.heirs]
        text = "[sites]\n" + "".join(f"{site} = 3\n" for site in alive) + "[links]\n"
        text += "".join(f"{a} = {{ {', '.join(f'{b} = 20' for b in alive if b > a)} }}\n" for a in alive[:-1])
        text += f"[groups]\nG = {json.dumps([site for site in alive if site in self.group])}\n[retired]\n" + 'B = "A"\n' * bool(self.heirs)
        text += f'[settings]\nlanes = "{self.options.lanes}"\norder = {json.dumps(random.sample(alive, len(alive)))}\n{self.settings}\n'
        holders = {owner: [site for site in alive if site not in (self.group if owner == "G" else self.heirs.get(owner, owner))] for owner in "ABCG"}
        for section in ["report_copies.marks", *(f"copies.{table}" for table in self.tables)]:
            text += f"[{section}]\n" + "".join(f"{owner} = {json.dumps(sites)}\n" for owner, sites in holders.items())
        return text

    @contextlib.contextmanager
    def cluster(self, schema):
        with cluster(self.cluster_file(), "--memory", "128") as (self.folder, _):
            try:
                if self.options.power:
                    fault(self.folder, "kill", "A,B,C")
                    self.disks = {node["name"]: Disk(node["data_dir"], os.path.dirname(self.folder)) for node in self.nodes()}
                    self.power_on(self.disks), wait_for_voters(self.folder)
                    self.patiently("A", "DROP TABLE IF EXISTS marks")
                self.connect("A").run(f"CREATE TABLE marks (o text, id bigint, PRIMARY KEY (o, id)); {schema}")
                yield
            finally:
                with open(f"{self.options.prefix}.jsonl", "w") as record:
                    record.writelines(json.dumps(entry) + "\n" for entry in list(self.history))
                if self.wrong:
                    os.makedirs(logs := f"{self.options.prefix}.logs", exist_ok=True)
                    [shutil.copy(node["log"], f"{logs}/{node['name']}.log") for node in self.nodes()]

    def nodes(self):
        return [node for site in endpoints(self.folder).values() for node in site["nodes"]]

    def connect(self, site, node=None, login=None):
        if not (there := endpoints(self.folder).get(site := self.heirs.get(site, site))):
            raise Error(None, "it has been retired")
        node, login = node or choice(there["nodes"]), login or there["dsn"].split("//")[1].split("@")[0]
        connection = Connection(f"postgresql://{login}@{node['host']}:{node['port']}/tidemark?connect_timeout=2")
        connection.site, connection.node = site, node["name"]
        return connection

    def patiently(self, site, text, node=None, limit=60):
        deadline = time.time() + limit
        while True:
            try:
                with contextlib.closing(self.connect(site, node)) as connection:
                    return connection.rows(text)
            except Error:
                if time.time() > deadline:
                    raise
                time.sleep(0.2)

    def feed(self, table, owner, columns):
        return self.patiently(owner.replace("G", "A"), f"SET tidemark.max_lag = 0; SELECT {columns} FROM tidemark.changes('{table}', '{owner}', 0, 1000000)")

    def spawn(self, job, *arguments):
        self.threads.append(threading.Thread(target=job, args=arguments, daemon=True)), self.threads[-1].start()

    def note(self, *words):
        self.history.append([time.time(), *words])

    def may_be_lost(self, site, began):
        """What a lost port answered in its last moments may be lost with it, or rest on what was."""
        return site == "B" and self.lost_at and began > self.lost_at - 1

    def await_voters(self, site):
        """Only then may another of its disks be at fault."""
        while not self.stopping.wait(0.1):
            with contextlib.suppress(ValueError):
                if all(node.get("voter") and node.get("serving") for node in status(self.folder, site)["nodes"]):
                    return True

    def storm(self, site):
        while not self.stopping.wait(random.uniform(0.3, 1.5)):
            with self.site_locks[site]:
                if site not in self.struck or not self.await_voters(site):
                    return
                name, kind = status(self.folder, site)["leader"] or f"{site}-1", choice(["kill", "kill", "wipe", "pause"])
                self.note("fault", kind, name), fault(self.folder, "pause" if kind == "pause" else "kill", name)
                kind == "wipe" and fault(self.folder, "wipe", name)
                time.sleep(random.random()), fault(self.folder, "resume" if kind == "pause" else "start", name), self.await_voters(site), self.counts.update(["faults"])

    def power_on(self, names):
        for name in names:
            tidemark(self.folder, "fault", "start", name, env=os.environ | self.disks[name].environment(choice([0, 0, 2000])))

    def cut_power(self, sites, count=3):
        victims = [node for site in sites for node in random.sample(endpoints(self.folder)[site]["nodes"], count)]
        self.note("fault", "power", names := [node["name"] for node in victims]), fault(self.folder, "kill", ",".join(names))
        for node in victims:
            while is_alive(node):
                time.sleep(0.01)
            self.counts["bytes thrown away"] += self.disks[node["name"]].cut(choice(["synced", "all"]), choice(["synced", "torn"]))
        self.power_on(names)

    def strike(self, site, long_pauses):
        folder = self.folder
        if self.options.power:
            self.cut_power(*choice([[[site], 1], [[site]], [list(self.struck)], [list(self.struck)]]))
            return [self.await_voters(site) for site in list(self.struck)], self.counts.update(["faults"])
        kind, node = choice(["plain"] * 4 + ["old disk", "alone", "stop", "slow"] + ["long"] * long_pauses), choice(endpoints(folder)[site]["nodes"])
        name, old = node["name"], f"{folder}/old"
        self.note("fault", kind, site if kind == "plain" else name)
        if kind == "plain":
            self.note("ended", strike(folder, [site]))
        elif kind == "old disk":
            fault(folder, "kill", name), shutil.copytree(node["data_dir"], old), fault(folder, "start", name), self.await_voters(site), time.sleep(1.5)
            fault(folder, "kill", name), shutil.rmtree(node["data_dir"]), shutil.move(old, node["data_dir"]), fault(folder, "start", name)
        elif kind == "stop":
            os.kill(node["pid"], signal.SIGTERM)
            while is_alive(node):
                time.sleep(0.05)
            fault(folder, "start", name)
        else:
            alone, paused = (["partition", name, "rest"], ["heal"]), (["pause", name], ["resume", name])
            start, end = {"alone": alone, "long": choice([alone, paused]), "slow": (["slow", site, str(choice([100, 400, 1500]))], ["slow", site, "0"])}[kind]
            fault(folder, *start), time.sleep(random.uniform(14, 19) if kind == "long" else random.uniform(0.3, 3)), fault(folder, *end)
        self.await_voters(site), self.note("healed"), self.counts.update(["faults"])

    def nemesis(self, long_pauses):
        while not self.stopping.wait(random.uniform(1, 3)):
            with self.striking, self.site_locks[site := choice(self.struck)]:
                self.strike(site, long_pauses)

    def strike_leaving_port(self):
        """Briefly, so that it is not taken for lost. It may have been retired by then."""
        time.sleep(random.uniform(0.2, 1.5))
        with contextlib.suppress(KeyError):
            if self.options.power:
                self.cut_power("B")
            else:
                self.note("fault", "kill", victim := choice(["B", status(self.folder, "B")["leader"] or "B"]))
                fault(self.folder, "kill", victim), fault(self.folder, "start", victim)

    def retire(self):
        with self.striking, self.site_locks["B"]:
            self.struck.remove("B")
            if self.options.lose:
                # So that it is not behind by more than its last moments.
                wait_for_voters(self.folder, 5), time.sleep(3)
                self.lost_at = time.time()
                fault(self.folder, "partition", "B", choice(["A", "C", "rest"])), time.sleep(random.random() / 2)
                fault(self.folder, "partition", "B", "rest"), time.sleep(1), fault(self.folder, "kill", "B"), time.sleep(4), fault(self.folder, "heal")
        if not self.options.lose:
            self.has_begun_handover = True
            self.spawn(self.strike_leaving_port)
        self.insist("retire", "B", "--heir", "A", "--yes", *["--accept"] * self.options.lose), self.heirs.update(B="A")

    def insist(self, *words):
        self.note(*words)
        for _ in range(5):
            if not (done := tidemark(self.folder, *words, "--timeout", "40")).returncode:
                return self.counts.update(words[:1])
            self.note("failed", (done.stdout + done.stderr)[-300:])
            # A port that is still down would be retired as lost by the next try.
            if words[0] == "retire" and not self.options.lose:
                wait_for_voters(self.folder)
        self.wrong.append(f"P118, P120: {words[0]} never ended: {(done.stdout + done.stderr)[-300:]}")

    def run(self, long_pauses=False):
        self.spawn(self.nemesis, long_pauses), [self.spawn(self.storm, site) for site in "ABC" * self.options.storm]
        for act in "apply", "apply", "retire", "apply":
            time.sleep(self.options.seconds / 5)
            if act == "retire":
                self.retire()
            else:
                with open(path := f"{self.folder}/../next.toml", "w") as file:
                    file.write(self.cluster_file())
                self.insist("apply", path)
        time.sleep(self.options.seconds / 5)
        self.stopping.set(), [thread.join(90) for thread in self.threads]
        self.wrong += ["P50: a client never got its answer"] * any(thread.is_alive() for thread in self.threads)
        self.wrong += ["P53: not every node votes again"] * (not wait_for_voters(self.folder))

    def summary(self):
        print(*self.wrong[:20], sep="\n")
        return f"{len(self.wrong)} broken {[what[:150] for what in self.wrong[:2]]}; {dict(self.counts)}"
