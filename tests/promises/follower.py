"""A consumer of logical replication that keeps hanging up, and its judge: it must get just what the site's feeds have, in their order."""

import collections
import contextlib
import random
import select
import struct
import time

import psycopg2
import psycopg2.extras

OPERATIONS = {"I": "insert", "U": "update", "D": "delete"}


def texts(body, count):
    *found, rest = body.split(b"\0", count)
    return [it.decode() for it in found], rest


class Follower:
    """`tables` has each one's key and one more column. `open_node` gives a connection to any node of the site, by any function."""

    def __init__(self, slot, tables, open_node):
        self.slot, self.tables, self.open_node = slot, tables, open_node
        self.snapshot, self.rows, self.transactions, self.end, self.errors = None, {}, [], 0, collections.Counter()

    def open(self):
        factory = psycopg2.extras.LogicalReplicationConnection
        return self.open_node(lambda site, **options: psycopg2.connect(site["dsn"], connection_factory=factory, **options))

    def follow(self, is_over):
        while not is_over():
            try:
                with contextlib.closing(self.open()) as connection:
                    self.stream(connection, is_over) if self.snapshot else self.copy(connection)
            except psycopg2.Error as error:
                self.errors[error.pgcode or "lost"] += 1
                assert error.pgcode not in ("55T04", "55000", "XX000"), str(error)
                time.sleep(0.2)

    def copy(self, connection):
        cursor = connection.cursor()
        with contextlib.suppress(psycopg2.errors.UndefinedObject):
            cursor.execute(f"DROP_REPLICATION_SLOT {self.slot}")
        cursor.execute(f"CREATE_REPLICATION_SLOT {self.slot} LOGICAL pgoutput")
        snapshot = cursor.fetchone()[2]
        with contextlib.closing(self.open_node()) as reader:
            cursor = reader.cursor()
            cursor.execute(f"BEGIN; SET TRANSACTION SNAPSHOT '{snapshot}'")
            for table, columns in self.tables.items():
                cursor.execute(f"SELECT {', '.join(f'{it}::text' for it in columns)} FROM {table}")
                self.rows[table] = {row[:-1]: row[-1] for row in cursor.fetchall()}
        self.snapshot = snapshot

    def stream(self, connection, is_over):
        cursor, relations, changes = connection.cursor(), {}, []
        options = {"proto_version": "1", "publication_names": "everything"}
        cursor.start_replication(self.slot, start_lsn=self.end, options=options, status_interval=1)
        hangs_up_at = time.time() + random.uniform(1, 12)
        while time.time() < hangs_up_at and not is_over():
            if not (message := cursor.read_message()):
                select.select([cursor], [], [], 0.2)
                continue
            kind, body = chr(message.payload[0]), message.payload[1:]
            if kind == "R":
                (_, table), rest = texts(body[4:], 2)
                names, count, rest = [], struct.unpack(">h", rest[1:3])[0], rest[3:]
                for _ in range(count):
                    (name,), rest = texts(rest[1:], 1)
                    names, rest = [*names, name], rest[8:]
                relations[body[:4]] = table, names
            elif kind in OPERATIONS:
                (table, names), row, rest = relations[body[:4]], {}, body[7:]
                for name in names:
                    length = struct.unpack(">i", rest[1:5])[0] if rest[:1] == b"t" else None
                    row[name], rest = (None, rest[1:]) if length is None else (rest[5 : 5 + length].decode(), rest[5 + length :])
                changes.append(self.change(table, OPERATIONS[kind], row))
            elif kind == "C":
                self.transactions += [sorted(changes, key=str)] * bool(changes)
                self.end, changes = struct.unpack(">Q", body[9:17])[0], []
                if random.random() < 0.2:
                    cursor.send_feedback(flush_lsn=self.end)

    def change(self, table, operation, row):
        *key, value = (None if row.get(it) is None else str(row[it]) for it in self.tables[table])
        return table, operation, tuple(key), None if operation == "delete" else value

    def due(self, feeds):
        """The rows of its snapshot and the transactions after it, from all the (table, position, operation, key, new row) that its site holds."""
        rows, later = {table: {} for table in self.tables}, collections.defaultdict(list)
        for table, position, operation, key, row in sorted(feeds, key=lambda it: it[1]):
            change = self.change(table, operation, row or key)
            if position > self.snapshot:
                later[position].append(change)
            elif operation == "delete":
                del rows[table][change[2]]
            else:
                rows[table][change[2]] = change[3]
        return rows, [sorted(changes, key=str) for changes in later.values()]

    def judge(self, feeds):
        """Returns what is wrong. It goes on following until it has had time to catch up."""
        deadline = time.time() + 40
        self.follow(lambda: self.snapshot or time.time() > deadline)
        if not self.snapshot:
            return [("no slot could be made", self.errors)]
        rows, transactions = self.due(feeds)
        self.follow(lambda: len(self.transactions) >= len(transactions) or time.time() > deadline)
        wrong = [("the snapshot is not that of its position", self.slot)] * (rows != self.rows)
        if transactions != self.transactions:
            pairs = enumerate(zip(transactions, [*self.transactions, None], strict=False))
            wrong.append(("the stream is not the feeds", self.slot, next((it for it in pairs if it[1][0] != it[1][1]), "longer")))
        return wrong
