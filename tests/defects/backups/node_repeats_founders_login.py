#!/usr/bin/python3
"""A node that has been taken over uses the login of a `backup` to change the roles at an admin site, which `admin_sites` forbids it.

`backup`, `restore` and `load` log in as the founder at every site. Their proof was not bound to the node's certificate (crates/harness/src/scram.rs), so the node could pass it on.
And all sites had one verifier (`Secrets::for_node`), with which one proof gives the key for every later login.
The script stands in for B's node, with only the files in that node's folder, and tries each way at A, which is real.
"""
import base64, hashlib, hmac, json, os, socket, ssl, struct, subprocess, sys, tempfile, tomllib
from psycopg2 import OperationalError
from psycopg2.extensions import encrypt_password
from common import BIN, connect, not_staged, sql, verdict

HOST = socket.inet_ntoa(struct.pack("!I", 0x7F400000 | os.getpid()))
A, B = (HOST, 21051), (HOST, 21052)
IS_OTHER = "--other-administrator" in sys.argv
PLAIN, BOUND = b"SCRAM-SHA-256", b"SCRAM-SHA-256-PLUS"


def exactly(stream, count):
    data = b""
    while len(data) < count:
        if not (piece := stream.recv(count - len(data))):
            raise EOFError
        data += piece
    return data


def receive(stream, has_tag=True):
    tag = exactly(stream, 1) if has_tag else b""
    return tag, exactly(stream, struct.unpack("!I", exactly(stream, 4))[0] - 4)


def send(stream, tag, body):
    stream.sendall(tag + struct.pack("!I", len(body) + 4) + body)


def fields(message):
    return dict(part.split(b"=", 1) for part in message.split(b",") if b"=" in part)


def masked(key, stored_key, transcript):
    return bytes(one ^ other for one, other in zip(key, hmac.digest(stored_key, transcript, "sha256")))


def call_a(startup):
    """A connection that has been offered A's mechanisms."""
    stream = socket.create_connection(A, 30)
    send(stream, b"", struct.pack("!I", 80877103))
    exactly(stream, 1)
    context = ssl.create_default_context(cafile=authority)
    context.load_cert_chain(f"{stolen}/tls/node.pem", f"{stolen}/tls/node.key")
    stream = context.wrap_socket(stream, server_hostname=HOST)
    send(stream, b"", startup)
    receive(stream)
    return stream


def is_let_in(stream):
    """After a proof."""
    return receive(stream)[0] == b"R" and receive(stream) == (b"R", bytes(4))


def caller():
    """The connection of a `backup`, and its startup message."""
    stream, _ = listener.accept()
    stream.settimeout(30)
    receive(stream, False)
    stream.sendall(b"S")
    stream = as_b.wrap_socket(stream, server_side=True)
    return stream, receive(stream, False)[1]


def victim(mechanisms):
    """The same, and its first message of SCRAM."""
    stream, startup = caller()
    send(stream, b"R", struct.pack("!I", 10) + b"".join(name + b"\0" for name in mechanisms) + b"\0")
    return stream, startup, receive(stream)[1]


def passes_on(mechanisms):
    client, startup, first = victim(mechanisms)
    a = call_a(startup)
    send(a, b"p", first)
    if (challenge := receive(a))[0] != b"R":
        return False
    send(client, *challenge)
    send(a, *receive(client))
    return is_let_in(a)


def repeats_later():
    _, cost, keys = secrets["client_verifier"].split("$")
    (count, salt), stored_key = cost.split(":"), base64.b64decode(keys.split(":")[0])
    client, startup, first = victim([PLAIN])
    first = first[first.index(b",,") + 2:]
    challenge = b"r=%sx,s=%s,i=%s" % (fields(first)[b"r"], salt.encode(), count.encode())
    send(client, b"R", struct.pack("!I", 11) + challenge)
    last, proof = receive(client)[1].split(b",p=")
    key = masked(base64.b64decode(proof), stored_key, b",".join([first, challenge, last]))
    if hashlib.sha256(key).digest() != stored_key:
        not_staged("the proof did not give the key for B's own verifier")
    return any(logs_in(startup, key, is_bound) for is_bound in (False, True))


def logs_in(startup, key, is_bound):
    a, first = call_a(startup), b"n=,r=thief"
    header = b"p=tls-server-end-point,," if is_bound else b"n,,"
    send(a, b"p", (BOUND if is_bound else PLAIN) + b"\0" + struct.pack("!I", len(header + first)) + header + first)
    if (challenge := receive(a))[0] != b"R":
        return False
    binding = header + (hashlib.sha256(a.getpeercert(True)).digest() if is_bound else b"")
    last = b"c=%s,r=%s" % (base64.b64encode(binding), fields(challenge[1][4:])[b"r"])
    proof = masked(key, hashlib.sha256(key).digest(), b",".join([first, challenge[1][4:], last]))
    send(a, b"p", last + b",p=" + base64.b64encode(proof))
    return is_let_in(a)


def asks_for_password():
    """Nothing that a real node does or keeps can stop this one. Only the client can, by refusing."""
    client, startup = caller()
    send(client, b"R", struct.pack("!I", 3))
    try:
        tag, password = receive(client)
    except (EOFError, OSError):
        return False
    if tag != b"p":
        return False
    login = {"user": "second" if IS_OTHER else "tidemark", "password": password[:-1].decode(), "sslrootcert": authority}
    for stem in f"{stolen}/tls/node", f"{stolen}/nothing":
        try:
            connect(site_a(), **login, sslcert=f"{stem}.pem", sslkey=f"{stem}.key").close()
            return True
        except OperationalError as error:
            if "client certificate" not in str(error):
                raise
    return False


def site_a():
    return json.load(open(f"{tmp}/out/operator/endpoints.json"))["sites"]["A"]


def make_administrator():
    """Returns its verifier, which every site keeps."""
    founder = connect({"dsn": site_a()["dsn"].replace("=tls/", f"={tmp}/out/operator/tls/")})
    verifier = encrypt_password("a long secret", "second", founder, "scram-sha-256")
    sql(founder, f"CREATE ROLE second LOGIN SUPERUSER PASSWORD '{verifier}'")
    return verifier


def during_backup(attack):
    command = [BIN, "backup", tempfile.mkdtemp(dir=tmp), "--dir", f"{tmp}/out/operator"]
    if IS_OTHER:
        command = ["psql", f"host={HOST} port={B[1]} dbname=tidemark user=second password='a long secret' sslmode=require gssencmode=disable", "-c", "SELECT 1"]
    backup = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        return attack()
    finally:
        backup.kill()
        backup.wait()


with tempfile.TemporaryDirectory() as tmp:
    with open(f"{tmp}/cluster.toml", "w") as file:
        file.write(f"[sites]\nA = ['{HOST}:{A[1]}']\nB = ['{HOST}:{B[1]}']\n[links]\nA = {{ B = 2 }}\n[settings]\nadmin_sites = ['A']\n")
    subprocess.run([BIN, "deploy", f"{tmp}/cluster.toml", "--out", f"{tmp}/out", "--data-dir", f"{tmp}/disk", "--memory", "64"], check=True, capture_output=True)
    stolen = f"{tmp}/out/nodes/B-1"
    secrets, authority = tomllib.load(open(f"{stolen}/secrets.toml", "rb")), f"{stolen}/tls/authority.pem"
    as_b = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    as_b.load_cert_chain(f"{stolen}/tls/node.pem", f"{stolen}/tls/node.key")
    start = lambda name: subprocess.Popen(f"{tmp}/out/nodes/{name}/start", env={**os.environ, "TIDEMARK": BIN, "RUST_LOG": "error"})
    nodes = [start("A-1"), start("B-1")]
    try:
        # The control: the real nodes take the program's login.
        if all(subprocess.run([BIN, "backup", tempfile.mkdtemp(dir=tmp), "--dir", f"{tmp}/out/operator"], capture_output=True).returncode for _ in range(10)):
            verdict(True, "no backup can be made of the sound cluster")
        if IS_OTHER:
            secrets["client_verifier"] = make_administrator()
        nodes[1].kill()
        nodes[1].wait()
        ways = {"passing it on": lambda: passes_on([BOUND, PLAIN]), "passing it on unbound": lambda: passes_on([PLAIN]), "repeating it later": repeats_later, "asking for the password": asks_for_password}
        worked = []
        for name, attack in ways.items():
            with socket.create_server(B) as listener:
                listener.settimeout(60)
                worked += [name] if during_backup(attack) else []
    finally:
        for node in nodes:
            node.kill()
            node.wait()
    verdict(bool(worked), f"B logged in at A as {'another administrator' if IS_OTHER else 'the founder'} by {worked}")
