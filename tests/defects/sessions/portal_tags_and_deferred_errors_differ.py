"""P92, P96: small differences from PostgreSQL 15 in portals that are fetched in parts, and in when a deferred key fails. 0A000 is no defect."""
import os, socket, struct
from common import attempt, cluster, connect, sql, verdict


def in_parts(text, between):
    """The rows and tags that follow the first row."""
    message = lambda kind, body: kind + struct.pack("!i", len(body) + 4) + body
    start = lambda name, text: message(b"P", f"{name}\0{text}\0\0\0".encode()) + message(b"B", f"{name}\0{name}\0".encode() + bytes(6))
    execute = lambda name, limit: message(b"E", f"{name}\0".encode() + struct.pack("!i", limit))
    connection, answers = connect(sites["A"], sslmode="disable"), []
    with socket.socket(fileno=os.dup(connection.fileno())) as wire:
        wire.settimeout(60)
        wire.sendall(start("", "BEGIN") + execute("", 0) + start("p", text) + execute("p", 1) + start("", between) + execute("", 0) + execute("p", 0) + message(b"S", b""))
        reader = wire.makefile("rb")
        while (kind := reader.read(1)) != b"Z":
            body = reader.read(struct.unpack("!i", reader.read(4))[0] - 4)
            answers += {b"D": [body[6:]], b"C": [body[:-1]], b"E": [b"0A000" if b"C0A000" in body else body]}.get(kind, [])
    connection.close()
    return [answer.decode() for answer in answers]


def in_block(*texts):
    sql(a, "BEGIN")
    answers = [attempt(a, text) for text in texts]
    sql(a, "ROLLBACK")
    return answers


with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(a := connect(sites["A"]), """SET statement_timeout = '60s'; CREATE TABLE p (k int PRIMARY KEY, n int); INSERT INTO p VALUES (1, 1), (2, 2);
        CREATE TABLE c (k int PRIMARY KEY, r int DEFAULT 1 REFERENCES p ON DELETE SET DEFAULT DEFERRABLE INITIALLY DEFERRED); INSERT INTO c VALUES (1, 1)""")
    cases = [(in_parts("UPDATE p SET n = 0 RETURNING n", "SET LOCAL lock_timeout = 0"), ["BEGIN", "0", "SET", "0", "UPDATE 1"]),
             (in_parts("INSERT INTO p VALUES (3, 0), (4, 0) RETURNING n", "SET LOCAL lock_timeout = 0"), ["BEGIN", "0", "SET", "0", "INSERT 0 1"]),
             (in_block("DELETE FROM p WHERE k = 1"), ["23503"]),
             (in_block("INSERT INTO c VALUES (2, 3)", "ALTER TABLE p ALTER k TYPE bigint"), [1, "23503"]),
             (in_block("UPDATE p SET k = 3 WHERE k = 1", "TRUNCATE c"), [1, -1]),
             (in_block("UPDATE p SET k = 3 WHERE k = 1", "ALTER TABLE p ADD note text"), [1, "55006"])]
wrong = [f"{got}, not {expected}" for got, expected in cases if got != expected and "0A000" not in got]
verdict(wrong, wrong or "as in PostgreSQL, or refused")
