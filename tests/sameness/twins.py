"""A cluster and a PostgreSQL that are sent the same, and the judge of their answers."""

import contextlib
import re
import secrets
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

import catalog
import excuses
import snapshots
import ways
from client import FIRST_OWN_TYPE, Client, Failure
from generator import OPEN

SCHEMA = Path(__file__).with_name("schema.sql").read_text()
STAND_INS = """CREATE SCHEMA tidemark; GRANT USAGE ON SCHEMA tidemark TO PUBLIC;
    CREATE FUNCTION tidemark.request_id(text) RETURNS text LANGUAGE sql AS 'SELECT $1';
    CREATE FUNCTION tidemark.local_site() RETURNS text LANGUAGE sql STABLE AS $$ SELECT current_setting('tidemark.site') $$"""
WRITERS = "CREATE ROLE tidemark_writer IN ROLE pg_read_all_data, pg_write_all_data"
# Only a hang takes this long, also on a crowded machine.
AFRESH = ["RESET ALL", "DEALLOCATE ALL", "CLOSE ALL", "SET statement_timeout = '100s'"]
PATIENCE = 60


class Parted(Exception):
    """The servers have done different things, as the manual allows."""


def for_postgres(text):
    text = re.sub(r" WITH \(tidemark\.\w+ = [^)]*\)", "", text)
    return re.sub(r"SET \(tidemark\.\w+ = [^)]*\)", "RESET (fillfactor)", text)


def is_refusal(transaction, text, answer):
    if answer.code and excuses.find(excuses.OF_STOPS, replace(transaction, statements=[text]), answer):
        return True
    return answer.code in excuses.REFUSALS | excuses.PASSING or answer.code == "42501" and answer.message != "no"


def essence(text, answer):
    """What of an answer must be the same."""
    if answer.code:
        return answer.code
    if text.startswith("EXPLAIN"):
        return answer.tag
    is_ordered = text.endswith("/* ordered */") or text.startswith("FETCH")
    return answer.tag, answer.columns, answer.types, answer.rows if is_ordered else Counter(answer.rows), answer.notices


def with_arrays_of_domains(ours, theirs):
    """PostgreSQL has a type for each. Their values must still be alike."""
    pairs = zip(ours.types, theirs.types, strict=False)
    return replace(ours, types=[other if other == FIRST_OWN_TYPE and 1000 <= one < 4000 else one for one, other in pairs])


def difference(what, text, ours, theirs, other="PostgreSQL"):
    if not ours.code and not theirs.code and Counter(ours.rows) != Counter(theirs.rows):
        mine, others = Counter(ours.rows), Counter(theirs.rows)
        ours, theirs = (
            replace(ours, rows=list((mine - others).elements())),
            replace(theirs, rows=list((others - mine).elements())),
        )
    if ours.notices != theirs.notices:
        mine, others = Counter(ours.notices), Counter(theirs.notices)
        ours, theirs = replace(ours, notices=list(mine - others)), replace(theirs, notices=list(others - mine))
    return Failure(
        f"{what}, {ours.code or 'an answer'} for {theirs.code or 'an answer'}\n{text}\nTidemark: {ours}\n{other}: {theirs}"
    )


def rows_query(table, owner):
    """All that both servers must agree on."""
    items = [column.name for column in table.shown] + ["md5(bulk)"] * table.has("bulk")
    items += [f"{column.name} IS NULL" for column in table.columns if column.name.startswith("drawn")]
    return f"SELECT {', '.join(items)} FROM {table.name}" + f" WHERE port = '{owner}'" * table.has("port")


class Twins:
    def __init__(self, cluster, reference, layout, counts):
        self.cluster, self.reference, self.layout, self.counts = cluster, reference, layout, counts
        self.password, self.pairs, self.position, self.last_writer = secrets.token_hex(12), {}, "", None
        # The site that writes each owner's rows.
        self.sites = {owner: owner for owner in layout.held}
        ours, theirs = self.pair("A")
        schema = SCHEMA.replace("'PASSWORD'", f"'{self.password}'")
        theirs.must(STAND_INS, WRITERS, for_postgres(schema))
        ours.must(*AFRESH)
        ours.must(schema)
        self.note_position(ours)
        self.read_catalog()

    def pair(self, port, role=""):
        """A session at that port, and its twin."""
        port = self.sites.get(port, port)
        if (port, role) not in self.pairs:
            self.pairs[port, role] = Client(self.cluster.dsn(port), **self.login(role)), self.twin(port, role)
        return self.pairs[port, role]

    def login(self, role):
        return {"user": role, "password": self.password} if role else {}

    def twin(self, port, role):
        return Client(self.reference, options=f"-c tidemark.site={port}", **self.login(role))

    def close(self):
        for pair in self.pairs.values():
            for client in pair:
                client.close()
        self.pairs = {}

    def move_to(self, cluster, position=""):
        self.close()
        self.cluster, self.position = cluster, position

    def snapshot(self, tables):
        return snapshots.of_cluster(self.cluster, self.sites, tables)

    def read_catalog(self):
        theirs = self.pair("A")[1]
        theirs.must(*AFRESH)
        self.catalog = catalog.read(theirs)

    def forget_functions(self):
        """A session of PostgreSQL's keeps a compiled function, with types that it could no longer find by their names."""
        if not self.catalog.of_kind("temporary"):
            for (port, role), (ours, theirs) in self.pairs.items():
                theirs.close()
                self.pairs[port, role] = ours, self.twin(port, role)

    def note_position(self, client):
        self.position = max(self.position, client.must("SHOW tidemark.position")[0][0])

    def prepare(self, client, settings, is_behind=False):
        """Another connection may read from before the last write, unless it is given that position."""
        settings = [*settings, *[f"tidemark.after = '{self.position}'" if self.position else "tidemark.max_lag = 0"] * is_behind]
        client.must(*AFRESH, *(f"SET {setting}" for setting in settings))

    def at_tidemark(self, transaction):
        client, deadline = self.pair(transaction.port, transaction.role)[0], time.monotonic() + PATIENCE
        while True:
            self.prepare(client, transaction.settings, client is not self.last_writer)
            answered = ways.send(client, transaction, is_refusal)
            if len(self.layout.sites) > 1 and "CREATE TEMP" in str(transaction):
                client.must("DISCARD TEMP")
            if answered[-1][1].code not in excuses.PASSING:
                return client, answered
            if time.monotonic() > deadline:
                raise Failure(f"refused for {PATIENCE} s: {answered[-1][1]}")
            self.counts["tries that were told to come back"] += 1
            time.sleep(0.2)

    def at_postgres(self, transaction):
        client = self.pair(transaction.port, transaction.role)[1]
        self.prepare(client, transaction.settings)
        # PL/pgSQL keeps a session's first reading of a literal.
        client.must("DISCARD PLANS")
        return ways.send(client, replace(transaction, statements=[for_postgres(text) for text in transaction.statements]))

    def excuse(self, excuses_that_apply, *case):
        if found := excuses.find(excuses_that_apply, *case):
            self.counts[f"excused: {found.sentence[:90]}"] += 1
        return found

    def play(self, transaction):
        """Whether it has committed. Raises `Failure` at a difference."""
        client, ours = self.at_tidemark(transaction)
        text, last = ours[-1]
        if is_refusal(transaction, text, last):
            return self.judge_refusal(transaction, text, last)
        theirs = self.at_postgres(transaction)
        self.compare(transaction, ours, theirs)
        self.answered = ours
        if transaction.kind == "step":
            self.note_position(client)
            return True
        if transaction.kind == "audit":
            self.counts["queries of audits"] += len(transaction.statements)
            return True
        self.counts["statements that agreed"] += sum(text in transaction.statements for text, _ in ours)
        self.counts["statements that agreed, with no error"] += sum(
            text in transaction.statements and not it.code for text, it in ours
        )
        if not last.code:
            self.note_position(client)
            self.last_writer = client
            self.counts["transactions that committed"] += 1
            self.counts["transactions that committed, sent from another port"] += transaction.port != transaction.owner
            self.repeat(transaction, ours)
        if transaction.kind == "migration":
            self.read_catalog()
            self.forget_functions()
        self.compare_rows(transaction.owner if transaction.kind == "write" else self.layout.held)
        return not last.code

    def judge_refusal(self, transaction, text, refusal):
        self.counts["transactions that were refused"] += 1
        self.counts[f"refused: {refusal.code} {re.sub(r'[0-9]+', 'N', refusal.message)[:70]}"] += 1
        if self.excuse(excuses.OF_STOPS, replace(transaction, statements=[text]), refusal):
            self.compare_rows(self.layout.held)
            return False
        if (plain := transaction.plain()) != replace(transaction, repeats=""):
            refusals = self.counts["transactions that were refused"]
            has_committed = self.play(plain)
            # Had it failed there for another reason, nothing would be known.
            if refusals == self.counts["transactions that were refused"] and has_committed:
                if not self.excuse(excuses.OF_WAYS, transaction, refusal):
                    raise Failure(f"only this way is refused, {refusal.code}\n{text}\nTidemark: {refusal}")
            return has_committed
        if not self.excuse(excuses.OF_STATEMENTS, transaction, refusal):
            raise Failure(f"a refusal has no excuse, {refusal.code}\n{text}\nTidemark: {refusal}")
        self.compare_rows(self.layout.held)
        return False

    def compare(self, transaction, ours, theirs):
        for (text, one), (_, other) in zip(ours, theirs, strict=False):
            if "notice_and_check_name_differ" in OPEN and "IntervalStyle = iso_8601" in transaction.settings:
                one, other = replace(one, notices=[]), replace(other, notices=[])
            if essence(text, one) == essence(text, other):
                continue
            if essence(text, with_arrays_of_domains(one, other)) == essence(text, other):
                self.excuse([excuses.ARRAY_OF_DOMAIN], text, one, other)
                continue
            if one.code and other.code and self.excuse(excuses.OF_ERRORS, text, one, other):
                continue
            if other.code.startswith("XX"):
                self.counts["internal errors of PostgreSQL's"] += 1
                raise Parted
            if self.excuse(excuses.OF_OUTCOMES, replace(transaction, statements=[text]), one, other):
                raise Parted
            raise difference("the answers differ", text, one, other)
        if len(ours) != len(theirs):
            raise difference("the commits differ", "", ours[-1][1], theirs[-1][1])

    def repeat(self, transaction, first):
        for port in transaction.repeats:
            _, again = self.at_tidemark(repeat := replace(transaction, port=port))
            text, last = again[-1]
            if last.code and self.excuse(excuses.OF_WAYS, repeat, last):
                continue
            self.counts["repeats"] += 1
            if last.code == "55T05" and "BEGIN" in transaction.texts():
                continue
            for (text, one), (_, other) in zip(again, first, strict=False):
                if essence(text, one) != essence(text, other):
                    raise difference(f"the repeat at {port} differs", text, one, other, "At first")

    def compare_rows(self, owners):
        for owner in owners:
            tables = [it for it in self.catalog.of_kind("table", "summary", "temporary") if it.is_filled]
            queries = [rows_query(table, owner) for table in tables if owner == "A" or table.has("port")]
            read = ways.Transaction(queries, owner, owner, kind="audit")
            for (text, one), (_, other) in zip(self.at_tidemark(read)[1], self.at_postgres(read), strict=False):
                if essence(text, one) != essence(text, other):
                    raise difference("the rows differ", text, one, other)


@contextlib.contextmanager
def twins(cluster, server, layout, counts):
    with server.database("tidemark") as reference, contextlib.closing(Twins(cluster, reference, layout, counts)) as made:
        yield made
