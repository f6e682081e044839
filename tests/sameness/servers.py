"""Starts and stops a PostgreSQL 15, and Tidemark's clusters in the layouts that the tests use."""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from client import Client, Failure

POSTGRES = Path(os.environ.get("POSTGRES_BIN", "/usr/lib/postgresql/15/bin"))
# A cluster file names the tables that have copies, so the generator takes its names from these.
OWNED_TABLES = ["sailings", "bookings", "tickets", "tallies", "berths", "cranes", "ops.moves", "ops.bookings"]
HOME_TABLES = ["customers", "invoices", "rates", "lanes", "ops.notes", "ops.rates"]
SUMMARIES = ["digest", "summary", "totals"]


@dataclass(frozen=True)
class Layout:
    """A is the home of every home table."""

    sites: str
    # For each site that owns rows, the owners whose rows it holds.
    held: dict

    def toml(self, nodes=1, owned=OWNED_TABLES, homed=(*HOME_TABLES, *SUMMARIES)):
        lines = ["[sites]", *(f"{site} = {nodes}" for site in self.sites)]
        if len(self.sites) == 1:
            return "\n".join([*lines, ""])
        lines += ["[links]", *(f"{one}.{other} = 1" for one, other in itertools.combinations(self.sites, 2))]
        lines += ["[accepts_writes]", '"*" = ["*"]']
        holders = {owner: [site for site, held in self.held.items() if owner in held and site != owner] for owner in self.sites}
        for table in owned:
            lines += [f'[copies."{table}"]', *(f"{owner} = {json.dumps(sites)}" for owner, sites in holders.items() if sites)]
        for table in homed:
            lines += [f'[home_copies."{table}"]', f"A = {json.dumps(holders['A'])}"]
        return "\n".join([*lines, ""])


LAYOUTS = {
    # Only here can a table with an owner column be rewritten.
    "alone": Layout("A", {"A": "A"}),
    # C has report copies of the home tables, and nothing else.
    "partners": Layout("ABC", {"A": "ABC", "B": "ABC"}),
    # Nobody has a copy of B's rows.
    "scattered": Layout("ABC", {"A": "AC", "B": "ABC"}),
}


class Cluster:
    def __init__(self, program, folder):
        self.program, self.folder = program, folder

    def attempt(self, *words):
        environment = os.environ | {"TIDEMARK_ACCEPT_RISK": "no-spare-copy,small-memory"}
        command = [str(word) for word in (self.program, *words, "--dir", self.folder)]
        done = subprocess.run(command, capture_output=True, text=True, env=environment, timeout=600)
        return done.returncode, " ".join((done.stdout + done.stderr).split())

    def must(self, *words):
        code, said = self.attempt(*words)
        if code:
            raise Failure(f"`tidemark {' '.join(map(str, words))}` exited with {code}: {said[-1500:]}")
        return said

    def start(self, toml=None):
        file = self.folder.with_suffix(".toml")
        if toml:
            file.write_text(toml)
        self.must("up", *[file] * bool(toml), "--detach", "--memory", "512", "--stop-with", os.getpid())

    def dsn(self, site):
        return json.loads((self.folder / "endpoints.json").read_text())["sites"][site]["dsn"]


@contextlib.contextmanager
def cluster(program, toml=None, saves=False):
    """Without a file it is not started. Whatever is put beside its folder goes with it, as its continuous backup is."""
    with tempfile.TemporaryDirectory(prefix="sameness-") as parent:
        made = Cluster(program, Path(parent, "data"))
        try:
            if saves:
                Path(parent, "store").mkdir()
                toml += f'[backup]\nto = "file://{parent}/store"\n'
            if toml:
                made.start(toml)
            yield made
        finally:
            made.attempt("down")


class Postgres:
    def __init__(self, folder):
        self.folder, self.log = folder, Path(folder, "log")

    def dsn(self, database):
        return f"host={self.folder} user=postgres dbname={database}"

    def tool(self, *command, text=None):
        done = subprocess.run([POSTGRES / command[0], *command[1:]], input=text, capture_output=True, text=True)
        if done.returncode:
            raise Failure(f"{command[0]} fails\n{done.stderr[-1000:]}")
        return done.stdout

    def dump(self, dsn, *options):
        return self.tool("pg_dump", *options, dsn)

    def run_file(self, dsn, text):
        self.tool("psql", "--no-psqlrc", "--quiet", "-v", "ON_ERROR_STOP=1", dsn, text=text)

    @contextlib.contextmanager
    def database(self, name):
        """Yields the address of an empty one. The roles that were made meanwhile go with it."""
        with contextlib.closing(Client(self.dsn("postgres"))) as admin:
            roles = admin.must("SELECT rolname FROM pg_roles")
            admin.must(f"CREATE DATABASE {name}")
            try:
                yield self.dsn(name)
            finally:
                admin.must(f"DROP DATABASE {name} WITH (FORCE)")
                for (role,) in set(admin.must("SELECT rolname FROM pg_roles")) - set(roles):
                    admin.must(f"DROP ROLE {role}")


@contextlib.contextmanager
def postgres():
    """It listens only in a folder of its own."""
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="sameness-") as folder:
        if user:
            shutil.chown(folder, user)

        def run(program, *words):
            command = [POSTGRES / program, "-D", f"{folder}/data", *words]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL, cwd=folder, user=user)

        settings = "listen_addresses= fsync=off timezone=UTC jit=off autovacuum=off wal_retrieve_retry_interval=200"
        run("initdb", "--no-sync", "-A", "trust", "-U", "postgres", "--locale=C", "-E", "UTF8")
        run("pg_ctl", "-l", f"{folder}/log", "-o", f"-k {folder} -c {' -c '.join(settings.split())}", "-t", "300", "start")
        try:
            yield Postgres(folder)
        finally:
            run("pg_ctl", "-m", "immediate", "stop")
