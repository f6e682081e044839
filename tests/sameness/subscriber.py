"""A real PostgreSQL subscriber, which takes its first copy and then stays behind until the episode's end."""

import re
from collections import Counter
from pathlib import Path

import snapshots
from client import Client, Failure
from holes import quoted
from twins import for_postgres
from ways import Transaction

FOLLOW = Path(__file__).with_name("subscriber.sql").read_text()
FOLLOWED = "SELECT prrelid::regclass FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = 'followed'"
# The stream must bring the rows. And an update sends its old values too, which a new check of their domain would refuse.
PASSED_OVER = "INSERT|UPDATE|DELETE|MERGE|WITH|TRUNCATE|BEGIN|COMMIT|ALTER DOMAIN .* NOT VALID"


class Subscriber:
    def __init__(self, twins, server, dsn, site):
        self.twins, self.server, self.client, self.expected = twins, server, Client(dsn), []
        keyed = [it.name for it in twins.catalog.of_kind("table") if any(key["kind"] == "p" for key in it.constraints)]
        making = ["CREATE TABLE steps (step int PRIMARY KEY)", f"CREATE PUBLICATION followed FOR TABLE steps, {', '.join(keyed)}"]
        if not twins.play(Transaction(making, kind="migration")):
            raise Failure("the publication was not made")
        server.run_file(dsn, server.dump(twins.reference, "--schema-only", "--no-privileges", "--no-publications"))
        self.client.must(FOLLOW)
        self.log_start = server.log.stat().st_size
        self.client.must(f"CREATE SUBSCRIPTION follower CONNECTION {quoted(twins.cluster.dsn(site))} PUBLICATION followed")
        self.wait("SELECT srrelid::regclass FROM pg_subscription_rel WHERE srsubstate <> 'r'", "the first copy does not end")
        self.client.must("ALTER SUBSCRIPTION follower DISABLE")
        self.wait("SELECT pid FROM pg_stat_subscription WHERE pid IS NOT NULL", "the subscriber does not stop")

    def wait(self, query, what):
        """Until it has no rows. An error that has come back many times will not go away."""

        def attempt():
            with open(self.server.log, errors="replace") as log:
                log.seek(self.log_start)
                errors = Counter(re.findall(r"ERROR:  (?!.*(?:connect|is active|in use|terminating|stopping))(.*)", log.read()))
            if errors and (worst := errors.most_common(1)[0])[1] >= 15:
                raise Failure(f"{what}\n{worst[0]}")
            return self.client.must(query) and f"it has logged {list(errors)}"

        snapshots.patiently(attempt, what)

    def note_step(self):
        followed = {name for (name,) in self.twins.pair("A")[1].must(FOLLOWED)}
        tables = [it for it in self.twins.catalog.of_kind("table") if it.name in followed and it.name != "steps"]
        step = len(self.expected)
        self.expected.append(self.twins.snapshot(tables))
        for table in tables:
            self.client.must(f"INSERT INTO judge.queries VALUES ({step}, '{table.name}', {quoted(snapshots.query_of(table))})")
        self.twins.play(Transaction([f"INSERT INTO steps VALUES ({step})"], kind="step"))
        return step

    def play(self, migration):
        step = self.note_step()
        if self.twins.play(migration):
            zone = next((it.split("= ")[1] for it in migration.settings if it.startswith("TimeZone")), "'UTC'")
            for text in (text for text, answer in self.twins.answered if not answer.code and not re.match(PASSED_OVER, text)):
                self.client.must(f"INSERT INTO judge.migrations VALUES ({step}, DEFAULT, {zone}, {quoted(for_postgres(text))})")

    def catch_up(self, meanwhile):
        last = self.note_step()
        self.client.must("ALTER SUBSCRIPTION follower ENABLE")
        meanwhile()
        self.wait(f"SELECT WHERE NOT EXISTS (SELECT FROM steps WHERE step = {last})", "the subscriber does not catch up")
        for step, expected in enumerate(self.expected):
            found = {name: Counter() for name in expected}
            for name, row in self.client.must(f"SELECT name, value FROM judge.seen WHERE step = {step}"):
                found[name][row] += 1
            snapshots.compare("the subscriber", expected, found)
        self.twins.counts["steps that a subscriber followed"] += len(self.expected)

    def close(self):
        """Its slot goes with the cluster."""
        for ending in ("ALTER SUBSCRIPTION follower DISABLE", "ALTER SUBSCRIPTION follower SET (slot_name = NONE)"):
            self.client.string([ending])
        self.client.string(["DROP SUBSCRIPTION follower"])
        self.client.close()
