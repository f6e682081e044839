"""Sends messages of the extended protocol on a connection that libpq has opened."""

import contextlib
import os
import socket
import struct

from defaults import connect


def message(tag, body=b""):
    return tag + struct.pack("!I", len(body) + 4) + body


def parse(name, text):
    return message(b"P", f"{name}\0{text}\0".encode() + bytes(2))


def bind(name):
    return message(b"B", f"{name}\0{name}\0".encode() + bytes(6))


def execute(name):
    return message(b"E", f"{name}\0".encode() + bytes(4))


def answers(site, *messages):
    """The tags of all that comes before ReadyForQuery."""
    with (
        contextlib.closing(connect(site, sslmode="disable")) as connection,
        socket.socket(fileno=os.dup(connection.fileno())) as wire,
    ):
        wire.settimeout(10)
        wire.sendall(b"".join(messages) + message(b"S"))
        file, tags = wire.makefile("rb"), ""
        while (tag := file.read(1)) != b"Z":
            file.read(struct.unpack("!I", file.read(4))[0] - 4)
            tags += tag.decode()
        return tags
