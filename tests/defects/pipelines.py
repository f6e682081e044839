"""Requests that wait for answers midway, sent message by message."""
import os, socket, struct
from common import connect, sql


def message(tag, body=b""):
    return tag + struct.pack("!i", len(body) + 4) + body


def query(text):
    return message(b"Q", text.encode() + b"\0")


def statement(text):
    return message(b"P", b"\0" + text.encode() + bytes(3)) + message(b"B", bytes(8)) + message(b"E", bytes(5))


def request(site, id, *steps):
    """Each step is some messages, and the tag of the reply that the client waits for, or else a function to call then.

    Returns the rows, tags and position, or an error's code.
    """
    connection, seen = connect(site, sslmode="disable"), []
    sql(connection, "SET statement_timeout = '60s'")
    naming = (statement(f"SET tidemark.request_id = '{id}'") + message(b"H"), b"C")
    with socket.socket(fileno=os.dup(connection.fileno())) as raw, raw.makefile("rb") as reader:
        raw.settimeout(120)
        for step in naming, *steps, (query("SHOW tidemark.position"), b"Z"):
            if callable(step):
                step()
                continue
            data, awaited = step
            raw.sendall(data)
            tag = None
            while tag != awaited:
                tag, length = struct.unpack("!ci", reader.read(5))
                body = reader.read(length - 4)
                seen += {b"D": [body[6:]], b"C": [body]}.get(tag, [])
                if tag == b"E":
                    connection.close()
                    return next(field[1:].decode() for field in body.split(b"\0") if field[:1] == b"C")
    connection.close()
    return seen[1:]


def flushed(*texts):
    return [*((statement(text) + message(b"H"), b"C") for text in texts), (message(b"S"), b"Z")]


def at_once(*texts):
    return [(b"".join(map(statement, texts)) + message(b"S"), b"Z")]
