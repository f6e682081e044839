#!/usr/bin/python3
"""A site that `apply` has taken out of `admin_sites` still makes itself a SUPERUSER at every site, with TLS.

What it had proposed or decided until then must still count, so its signature is believed until the next change of the schema. Nothing made one.
The script stands in for B's node, with only the files in that node's folder. It signs an old change again, as the next one.
With `--control` B stays listed, and the forgery must work.
"""
import ssl, subprocess, sys, time
from common import failed, not_staged, tidemark, verdict
from intruder import Peer, deployment, encode

SURVEY, PING, SCHEMA = 2, 4, 8
PROBE, ECHO, SOLICIT, DECIDED, ECDSA_P256 = 2, 3, 0, 3, 0x0403


def signed(change):
    tls = f"{cluster.folder('B')}/tls"
    sign = ["openssl", "dgst", "-sha256", "-sign", f"{tls}/node.key"]
    signature = subprocess.check_output(sign, input=b"tidemark notary\0" + encode([1, change]))
    certificate = ssl.PEM_cert_to_DER_cert(open(f"{tls}/node.pem").read())
    return [change, [a.node, encode([certificate, ECDSA_P256, signature])]]


def await_from_a(wanted, question=None):
    deadline, asked_at = time.monotonic() + 60, 0
    while (now := time.monotonic()) < deadline:
        if question and now > asked_at + 0.2:
            a.send(question)
            asked_at = now
        kind, fields = a.receive()
        if found := wanted(kind, fields[0]):
            return found
    not_staged("A did not answer")


with deployment("AB", "[copies.notes]\nA = ['B']\n[settings]\nadmin_sites = ['A', 'B']\n") as cluster:
    cluster.start()
    cluster.run("B", "CREATE ROLE intruder LOGIN SUPERUSER PASSWORD 'mine'")
    cluster.run("A", "DROP ROLE intruder")
    if "--control" not in sys.argv:
        with open(f"{cluster.tmp}/next.toml", "w") as file:
            file.write(cluster.file.replace("admin_sites = ['A', 'B']", "admin_sites = ['A']"))
        if (applied := tidemark(cluster.operator, "apply", f"{cluster.tmp}/next.toml", "--timeout", "120")).returncode:
            failed(f"apply failed: {applied.stderr.strip()}")
    cluster.kill("B")

    a = Peer(cluster, "B", "A")
    stream_id = await_from_a(lambda kind, ping: kind == PING and ping[5][0])
    ask = lambda adopted, content: [SCHEMA, [[stream_id, adopted, content]]]
    # A leader sends a site only what that has not yet said it has, so this asks a new one.
    cluster.kill("A")
    cluster.start("A")
    a = Peer(cluster, "B", "A")
    changes = await_from_a(lambda kind, it: kind == SCHEMA and it[2][0] == DECIDED and it[2][1][0], ask(0, [SOLICIT, [None]]))
    (_, origin, (_, writes, *_), voters, *_), (number, _, ((tick, rank, counter), *_), *_) = changes[0][0], changes[-1][0]
    a.send(ask(number + 1, [DECIDED, [[signed([number + 1, origin, [[tick + 1, rank, counter], writes], voters])]]]))
    await_from_a(lambda kind, it: kind == SURVEY and it[0] == ECHO, [SURVEY, [[PROBE, [0]]]])
    # A has restarted without B, and confirms no read until it is told that its disk is the latest.
    tidemark(cluster.operator, "resume", "A", check=True)
    has_intruder = cluster.has_role("A", "intruder")
    verdict(has_intruder, f"after {number} changes, A has {'taken' if has_intruder else 'refused'} one that only B has signed")
