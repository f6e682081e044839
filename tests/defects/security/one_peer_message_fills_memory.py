#!/usr/bin/python3
"""One message from another site's node takes a node with a budget of 128 MiB to well over a gibibyte.

A frame was bounded only by its bytes, and a few bytes can stand for a large struct. Each kind of message here is sent once with
as many items as 60 MiB hold, and once with about as many as a node still decodes.
"""
import contextlib, re, struct
from common import not_staged, verdict
from intruder import Peer, deployment, encode

SURVEY, PACKET, SCHEMA, PROBE, ECHO, FENCE = 2, 5, 8, 2, 3, 4
GROWTH_MIB_MAX, MANY = 600, "many"


def many(message, count, items):
    return encode(message).replace(encode(MANY), b"\x9a" + struct.pack("!I", count) + items)


def updates(count):
    packet = [1, 0, [0, 0], [], [[1, MANY, [0, 0, 0]]], 1, [0, 0, 0], 0]
    return many([PACKET, [packet]], count, encode([0, [[[0, 0, 0], []]]]) * count)


def spans(count):
    return many([SCHEMA, [[0, 0, [FENCE, [[[0, 0], MANY]]]]]], count, encode([b"", b""]) * count)


def peak_mib():
    return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{cluster.nodes['A'].pid}/status").read())[1]) >> 10


def is_heard_after(payload):
    """Returns once the node has dealt with the message, or has hung up."""
    with contextlib.suppress(OSError, EOFError):
        a = Peer(cluster, "B", "A")
        a.stream.settimeout(120)
        a.send_encoded(payload)
        while True:
            a.send([SURVEY, [[PROBE, [0]]]])
            kind, (body, *_) = a.receive()
            if kind == SURVEY and body[0] == ECHO:
                return True
    return False


with deployment("AB", "[copies.notes]\nA = ['B']\nB = ['A']\n[settings]\nadmin_sites = ['A']\n") as cluster:
    cluster.start()
    cluster.kill("B")
    growth = {}
    for make, count in (updates, 900_000), (updates, 6_900_000), (spans, 2_700_000), (spans, 20_000_000):
        # The allocator keeps what the last message took for a while, which would count again.
        cluster.kill("A")
        cluster.start("A")
        before = peak_mib()
        if not is_heard_after(make(count)) and count < 5_000_000 and cluster.nodes["A"].poll() is None:
            not_staged(f"A did not take {count} {make.__name__}")
        if cluster.nodes["A"].poll() is not None:
            verdict(True, f"A's node has exited after {count} {make.__name__}")
        growth[f"{count} {make.__name__}"] = peak_mib() - before
    verdict(max(growth.values()) > GROWTH_MIB_MAX, f"A's node grew by so many MiB: {growth}")
