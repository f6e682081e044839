"""Each position that `status` has called saved restores equal to the clients' record.

    saved_positions.py folder|minio SECONDS OUT [--positions 100] [--lanes on] [--control]

Clients write at every site, and change the schema. Meanwhile nodes are killed, paused and cut off, the store fails, a placement is
applied, and a port is retired. The backup is encrypted. `minio` must be on the path. `--control` forgets one commit, and must fail.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
from _continuous import apply, becomes, exchange, position, restored, said
from _limits import must, patiently
from defaults import cluster, connect, failed, sql, tidemark, verdict

parser = argparse.ArgumentParser()
parser.add_argument("store", choices=["folder", "minio"]), parser.add_argument("seconds", type=int), parser.add_argument("out")
parser.add_argument("--positions", type=int, default=100), parser.add_argument("--lanes", default="auto")
parser.add_argument("--control", action="store_true")
options = parser.parse_args()
CLUSTER = """[sites]\nA = 3\nB = 1\nC = 1\n[links]\nA = {{ B = 10, C = 16 }}\nB.C = 10\n[groups]\nG = {members}
[copies.cells]\nA = ["B"]\nC = ["A"]\n[settings]\nlanes = "{lanes}"\n[backup]\nto = "{url}"\nkey_file = "{key}"\nbase_every = "7s"\n"""
SCHEMA = "CREATE TABLE cells (owner text, id integer, stamp bigint, PRIMARY KEY (owner, id)); CREATE INDEX ON cells (stamp)"
# By position: each (owner, id, stamp), with no stamp for a deletion. The owner "tables" stands for those that were made.
record, claims, is_over, is_retired = {}, set(), threading.Event(), threading.Event()


class Folder:
    def __init__(self, tmp, _):
        self.path, self.url = f"{tmp}/store", f"file://{tmp}/store"

    def fail(self, seconds):
        """A bare mount point takes its place, or a file, so that every call fails."""
        other = f"{self.path}.{time.time()}"
        os.mkdir(other) if random.random() < 0.5 else open(other, "x").close()
        exchange(self.path, other), time.sleep(seconds), exchange(self.path, other)


class Minio:
    url = "s3://bucket/saved"

    def __init__(self, tmp, stack):
        os.makedirs(f"{tmp}/data/bucket")
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.tmp, self.address, self.secret = tmp, f"127.0.0.1:{probe.getsockname()[1]}", os.urandom(16).hex()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_ENDPOINT=f"http://{self.address}", AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1")
        os.environ.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY=self.secret, NO_PROXY="127.0.0.1")
        self.start(), stack.callback(lambda: (self.process.kill(), self.process.wait()))

    def start(self):
        settings = {"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": self.secret, "HOME": self.tmp}
        settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}
        command = ["minio", "server", f"{self.tmp}/data", "--address", self.address]
        self.process = subprocess.Popen(command, env=os.environ | settings, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def fail(self, seconds):
        if random.random() < 0.5:
            self.process.kill(), self.process.wait(), time.sleep(seconds), self.start()
        else:
            self.process.send_signal(signal.SIGSTOP), time.sleep(seconds), self.process.send_signal(signal.SIGCONT)


def commit(site, text):
    """Its position, or None if it was refused. After a doubt, only the repeat's own answer ends it."""
    is_in_doubt, deadline = False, time.monotonic() + 180
    while time.monotonic() < deadline:
        try:
            target = sites["A" if site == "C" and is_retired.is_set() else site]
            with contextlib.closing(connect(target, connect_timeout=2)) as connection:
                sql(connection, text)
                return position(connection)
        except psycopg2.Error as error:
            is_in_doubt |= error.pgcode in (None, "40003", "57P01")
            if not is_in_doubt:
                return None
            time.sleep(0.2)
    failed(f"{text} stays in doubt")


def client(site):
    while not is_over.wait(0.02):
        stamp, text, effects = random.getrandbits(48), "", []
        if random.random() < 0.015:
            text += f"CREATE TABLE made_{stamp} (owner text PRIMARY KEY) WITH (tidemark.owner_column = owner); ALTER TABLE cells ADD c{stamp} integer DEFAULT 1;"
            effects.append(("tables", stamp, 0))
        for owner in [site, "G"][: random.randint(1, 2)]:
            cell, is_kept = random.randrange(200), random.random() < 0.7
            text += f"DELETE FROM cells WHERE owner = '{owner}' AND id = {cell};"
            text += f"INSERT INTO cells (owner, id, stamp) VALUES ('{owner}', {cell}, {stamp});" * is_kept
            effects.append((owner, cell, stamp if is_kept else None))
        if at := commit(site, f"SET tidemark.request_id = '{stamp}'; {text}"):
            record[at] = effects


def watch():
    """Notes each position through which every site is called saved."""
    while not is_over.wait(0.2):
        with contextlib.suppress(json.JSONDecodeError):
            told = json.loads(tidemark(folder, "status", "--json").stdout)["sites"].values()
            ticks = [max((node.get("backup") or {}).get("saved_through") or 0 for node in site["nodes"]) for site in told]
            claims.update([f"{min(ticks):016x}-0000-00000000"] * (min(ticks) > 0))


def make_faults(seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        node, length = random.choice(["A-1", "A-2", "A-3", "B-1"]), random.uniform(0.5, 4)
        harms = [(["kill", node], ["start", node]), (["pause", node], ["resume", node]), (["partition", "A", "B"], ["heal"])]
        harm, cure = random.choice(harms)
        has_harm, has_outage = random.choice([(True, False), (False, True), (True, True)])
        faults.append([time.time(), harm * has_harm, has_outage])
        has_harm and must(folder, "fault", *harm)
        store.fail(length) if has_outage else time.sleep(length)
        has_harm and must(folder, "fault", *cure)
        time.sleep(random.uniform(1, 8))


def difference(at):
    cells = {(owner, cell): stamp for it in sorted(record) if it <= at for owner, cell, stamp in record[it]}
    with restored(store.url, "--key-file", key, "--until", at) as (done, _, new):
        if done.returncode:
            return f"{at}: exit code {done.returncode}: {said(done)}"
        for owner, site in ["AA", "AB", "BB", "CA", "GA", "GB", ("tables", "B")] + ["CC"] * ("C" in new):
            query = f"SELECT id, stamp FROM cells WHERE owner = '{owner}' ORDER BY 1"
            if owner == "tables":
                query = (
                    "SELECT substr(relname, 6)::bigint, 0 FROM pg_class WHERE relname LIKE 'made%' AND relkind = 'r' ORDER BY 1"
                )
            wanted = sorted((cell, stamp) for (of, cell), stamp in cells.items() if of == owner and stamp is not None)
            if (found := patiently(new[site], query, 60)) != wanted:
                return f"{at}: the rows of {owner} at {site} differ in {sorted(set(found) ^ set(wanted), key=str)[:5]}"


with tempfile.TemporaryDirectory() as tmp, contextlib.ExitStack() as stack:
    store, key, faults = {"folder": Folder, "minio": Minio}[options.store](tmp, stack), f"{tmp}/key", []
    with open(key, "w") as file:
        file.write(os.urandom(32).hex())
    first, second = (CLUSTER.format(members=list(it), lanes=options.lanes, url=store.url, key=key) for it in ("ABC", "AB"))
    with cluster(first) as (folder, sites), ThreadPoolExecutor(5) as pool:
        sql(connection := connect(sites["A"]), SCHEMA)
        begun, threads = position(connection), [pool.submit(watch), *(pool.submit(client, site) for site in "AABC")]
        try:
            make_faults(options.seconds / 3)
            apply(folder, second).check_returncode(), make_faults(options.seconds / 3)
            must(folder, "retire", "C", "--heir", "A", "--yes"), is_retired.set(), make_faults(options.seconds / 3)
            becomes(lambda: sum(it > begun for it in list(claims)) >= options.positions or make_faults(1), 300)
        finally:
            is_over.set()
        for thread in threads:
            thread.result()
    chosen = sorted(random.sample([it for it in claims if it > begun], options.positions))
    with open(f"{options.out}.json", "w") as file:
        json.dump({"commits": record, "faults": faults, "restored": chosen}, file)
    if options.control:
        del record[max(at for at, effects in record.items() if at <= chosen[-1] and effects[-1][2])]
    with ThreadPoolExecutor(3) as pool:
        differences = list(filter(None, pool.map(difference, chosen)))
    print(*differences, sep="\n")
counts = (
    f"{len(record)} commits, {sum(bool(it[1]) for it in faults)} faults of nodes and {sum(it[2] for it in faults)} of the store"
)
verdict(differences, f"{len(chosen) - len(differences)} of {len(chosen)} positions equal the record, of {counts}")
