"""The ways out of a cluster. In a script each is a step, by its method's name.

One that makes a cluster moves the twins there, so the audits that follow it judge that cluster.
"""

import contextlib
import random
import time

import excuses
import servers
import snapshots
from client import Answer, Client, Failure
from subscriber import Subscriber
from twins import STAND_INS, Parted


class Exits(contextlib.ExitStack):
    def __init__(self, twins, server):
        super().__init__()
        self.twins, self.server = twins, server
        self.source, self.subscriber, self.marked, self.folder = twins.cluster, None, None, None
        self.beside, self.visit = self.source.folder.parent, self.enter_context(contextlib.ExitStack())
        self.url = f"file://{self.beside}/store"

    def play(self, transaction):
        if transaction.kind == "exit":
            self.visit.close()
            name, *arguments = transaction.statements[0].split()
            getattr(self, name)(*arguments)
        elif transaction.kind == "migration" and self.subscriber:
            self.subscriber.play(transaction)
        else:
            self.twins.play(transaction)

    def tables(self, *kinds):
        return [it for it in self.twins.catalog.of_kind("table", *kinds) if it.is_filled]

    def compare(self, way, expected, found):
        snapshots.compare(way, expected, found)
        self.twins.counts[f"ways out: {way}"] += 1
        self.twins.counts["rows that came out"] += sum(rows.total() for rows in found.values())

    def is_refused(self, cluster, *words):
        code, said = cluster.attempt(*words)
        if code and not self.twins.excuse(excuses.OF_COMMANDS, " ".join(map(str, words)), Answer(code="failed", message=said)):
            raise Failure(f"`tidemark {words[0]}` fails\n{' '.join(map(str, words))}: {said[-1500:]}")
        return bool(code)

    def toml(self):
        """With the same copies, under the names that the tables have now."""
        tables = self.twins.catalog.of_kind("table", "summary")
        owned, homed = ([it.name for it in tables if it.has("port") == has_port] for has_port in (True, False))
        return self.twins.layout.toml(1, owned, homed)

    def new_cluster(self, toml=None):
        return self.visit.enter_context(servers.cluster(self.source.program, toml))

    def move_to(self, cluster):
        self.visit.callback(self.twins.move_to, self.source, self.twins.position)
        self.twins.move_to(cluster)

    def await_saved(self, position):
        def check():
            code, said = self.source.attempt("restore", self.url, "--check", "--until", position)
            return said if code else None

        snapshots.patiently(check, "the continuous backup lacks a position")

    # The steps.

    def mark(self):
        """A moment to go back to, after which the schema and the rows change further."""
        self.marked = self.twins.position, self.tables(), self.twins.snapshot(self.tables())

    def back_up(self):
        self.folder = self.beside / f"backup-{time.monotonic_ns()}"
        self.source.must("backup", self.folder)

    def restore_folder(self):
        expected = self.twins.snapshot(self.tables("summary"))
        self.back_up()
        self.move_to(self.new_cluster(self.toml()))
        self.twins.cluster.must("restore", self.folder)
        self.compare("restore FOLDER", expected, self.twins.snapshot(self.tables("summary")))

    def restore_url(self, moment):
        position, tables, expected = self.marked if moment == "then" and self.marked else (self.twins.position, None, None)
        tables = tables or self.tables("summary")
        expected = expected or self.twins.snapshot(tables)
        self.await_saved(position)
        restored = self.new_cluster()
        restored.must("restore", self.url, "--until", position, "--no-start")
        restored.start()
        self.compare("restore URL", expected, snapshots.of_cluster(restored, self.twins.sites, tables))
        if moment == "now":
            self.move_to(restored)

    def restore_table(self, name):
        position, tables, expected = self.marked or (None, [], None)
        for table in (it for it in tables if it.name == name):
            self.await_saved(position)
            self.source.must("restore", self.url, "--until", position, "--table", name, "--as", "as_it_was")
            found = snapshots.of_cluster(self.source, self.twins.sites, [table], {name: "as_it_was"})
            self.compare("restore --table", expected, found)
            self.twins.pair("A")[0].must("RESET ALL", "SET statement_timeout = '100s'", "DROP TABLE as_it_was")

    def dump(self, site, *parts):
        """A dump has only the query of a materialized view, so those are not compared."""
        tables, options = self.tables(), ["--no-owner", "--no-privileges"]
        expected = self.twins.snapshot(tables)
        with self.server.database("control") as dsn:
            try:
                self.server.run_file(dsn, self.server.dump(self.twins.reference, *options))
            except Failure:
                self.twins.counts["dumps that PostgreSQL cannot restore of its own"] += 1
                return
        with self.server.database("restored") as dsn, contextlib.closing(Client(dsn)) as client:
            client.must(STAND_INS)
            self.server.run_file(dsn, self.server.dump(self.source.dsn(site), *options))
            self.compare("pg_dump into PostgreSQL", expected, snapshots.of_postgres(client, tables))
        imported = self.new_cluster(self.toml())
        owners = [f"--owner-column={it.name}=port" for it in tables if it.has("port")]
        for part in parts:
            file = imported.folder.with_name(f"{part}.sql")
            file.write_text(self.server.dump(self.source.dsn(site), *options, *[f"--{part}-only"] * (part != "all")))
            if self.is_refused(imported, "import", file, *owners * (part != "data")):
                return
        self.compare("import", expected, snapshots.of_cluster(imported, self.twins.sites, tables))

    def subscribe(self, site):
        server = self.enter_context(servers.postgres())
        self.subscriber = Subscriber(self.twins, server, self.enter_context(server.database("subscriber")), site)
        self.callback(self.subscriber.close)

    def catch_up(self, *nodes):
        """Those nodes are killed and started again meanwhile."""

        def strike():
            for node in nodes:
                time.sleep(random.random() * 0.3)
                self.restart(node)

        if subscriber := self.subscriber:
            self.subscriber = None
            subscriber.catch_up(strike)
            self.twins.counts["ways out: a subscriber"] += 1

    def restart(self, node):
        self.source.must("fault", "kill", node)
        self.source.must("fault", "start", node)
        self.twins.move_to(self.source, self.twins.position)
        snapshots.patiently(lambda: self.source.attempt("status")[0], "a site does not serve")
        self.twins.counts["nodes that were killed"] += 1

    def retire(self, heir, how):
        """B hands over, or is lost with its rows in the continuous backup or in the last folder."""
        expected, words = self.twins.snapshot(self.tables()), ["retire", "B", "--heir", heir, "--yes"]
        if how != "alive":
            if how == "saved":
                self.await_saved(self.twins.position)
            self.source.must("fault", "kill", "B")
            words += ["--lost", *["--backup", self.folder] * (how == "folder")]

            def is_still_heard():
                said = self.source.attempt(*words)[1]
                return said if "is running" in said or "may be running" in said or "has not kept one leader" in said else None

            snapshots.patiently(is_still_heard, "the lost port is taken to run")
            words.append("--accept")
        if self.is_refused(self.source, *words):
            raise Parted
        self.twins.sites["B"] = heir
        self.twins.move_to(self.source)
        self.compare(f"an heir, {how}", expected, self.twins.snapshot(self.tables()))
