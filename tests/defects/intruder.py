"""A deployed cluster with TLS, and what someone can do who has one node's folder."""
import contextlib, hmac, io, json, os, random, socket, ssl, struct, subprocess, tempfile, threading, time, tomllib, zlib
from common import BIN, attempt, connect, not_staged, seconds_until_write, with_scope_held

CLIENT_PORT, PEER_PORT, HIDDEN_PORT = 21001, 22001, 21002
PASSING = (None, "40001", "40003", "53T01", "55T01", "55T02", "57014")


class Deployment:
    """Each site has one node."""

    def __init__(self, tmp, names, rest):
        net = f"127.{random.randint(100, 250)}.{random.randint(1, 250)}"
        self.tmp, self.operator, self.nodes = tmp, f"{tmp}/out/operator", {}
        self.hosts = {name: f"{net}.{number}" for number, name in enumerate(names, 1)}
        sites = "".join(f"{name} = ['{host}:{CLIENT_PORT}']\n" for name, host in self.hosts.items())
        links = "".join(f"{name} = {{ {', '.join(f'{other} = 4' for other in names[at + 1:])} }}\n" for at, name in enumerate(names[:-1]))
        self.file = f"[sites]\n{sites}[links]\n{links}{rest}"
        with open(f"{tmp}/cluster.toml", "w") as file:
            file.write(with_scope_held(self.file))
        deploy = [BIN, "deploy", f"{tmp}/cluster.toml", "--out", f"{tmp}/out", "--data-dir", f"{tmp}/disk", "--memory", "128"]
        subprocess.run(deploy, check=True, capture_output=True)

    def folder(self, name):
        return f"{self.tmp}/out/nodes/{name}-1"

    def site(self, name):
        dsn = json.load(open(f"{self.operator}/endpoints.json"))["sites"][name]["dsn"]
        return {"dsn": dsn.replace("=tls/", f"={self.operator}/tls/")}

    def start(self, *names):
        for name in names or self.hosts:
            self.nodes[name] = subprocess.Popen(f"{self.folder(name)}/start", env={**os.environ, "RUST_LOG": "error"})
        if any(seconds_until_write(self.site(name), "SELECT 1", 60) is None for name in names or self.hosts):
            not_staged("the cluster did not start")

    def kill(self, name):
        self.nodes[name].kill()
        self.nodes[name].wait()

    def run(self, name, text):
        """Once, as the founder, through what a busy machine may refuse."""
        deadline, text = time.monotonic() + 120, f"SET tidemark.request_id = '{random.random()}'; {text}"
        while time.monotonic() < deadline:
            with contextlib.closing(connect(self.site(name))) as connection:
                if (answer := attempt(connection, text)) not in PASSING:
                    return answer
            time.sleep(0.1)
        not_staged(f"{text} gave {answer}")

    def has_role(self, name, role):
        return self.run(name, f"SET tidemark.max_lag = 0; SELECT count(*) FROM pg_roles WHERE rolname = '{role}'") != [(0,)]

    def tls(self, name, side):
        context = ssl.SSLContext(side)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(f"{self.folder(name)}/tls/node.pem", f"{self.folder(name)}/tls/node.key")
        return context

    def make_liar(self, name, edit, rewrite=str):
        """Before the start. Each query goes through `rewrite`, and each row of its answer through `edit(query, fields)`, which returns the rows to send."""
        host, path = self.hosts[name], f"{self.folder(name)}/cluster.toml"
        text = open(path).read().replace(f"{host}:{CLIENT_PORT}", f"{host}:{HIDDEN_PORT}")
        with open(path, "w") as file:
            file.write(text)
        # Whoever has the node decides what it asks of administrators.
        os.remove(f"{self.folder(name)}/tls/administrators.pem")
        listener = socket.create_server((host, CLIENT_PORT))
        as_server, as_client = self.tls(name, ssl.PROTOCOL_TLS_SERVER), self.tls(name, ssl.PROTOCOL_TLS_CLIENT)

        def relay(client):
            with contextlib.suppress(OSError, EOFError), client, socket.create_connection((host, HIDDEN_PORT)) as node:
                node.sendall(exactly(client, 8))
                client.sendall(exactly(node, 1))
                with as_server.wrap_socket(client, server_side=True) as near, as_client.wrap_socket(node) as far:
                    far.sendall(framed(b"", sized(near)))
                    pass_messages(near, far, edit, rewrite)

        def listen():
            while True:
                threading.Thread(target=relay, args=listener.accept()[:1], daemon=True).start()

        threading.Thread(target=listen, daemon=True).start()


@contextlib.contextmanager
def deployment(names, rest):
    with tempfile.TemporaryDirectory() as tmp:
        cluster = Deployment(tmp, names, rest)
        try:
            yield cluster
        finally:
            for name in cluster.nodes:
                cluster.kill(name)


def exactly(stream, count):
    data = b""
    while len(data) < count:
        if not (piece := stream.recv(count - len(data))):
            raise EOFError
        data += piece
    return data


def sized(stream):
    return exactly(stream, struct.unpack("!I", exactly(stream, 4))[0] - 4)


def framed(tag, body):
    return tag + struct.pack("!I", len(body) + 4) + body


def pass_messages(client, node, edit, rewrite):
    """For query strings and COPY FROM STDIN."""
    query, out = "", b""
    while True:
        tag, body = exactly(node, 1), sized(node)
        out += b"".join(map(data_row, edit(query, fields_of(body)))) if tag == b"D" else framed(tag, body)
        is_clients_turn = tag in b"ZG" or tag == b"R" and body[3] in (10, 11)
        if is_clients_turn or tag == b"E":
            client.sendall(out)
            out = b""
        while is_clients_turn:
            tag, body = exactly(client, 1), sized(client)
            if tag == b"Q":
                query, body = body.decode(), rewrite(body.decode()).encode()
            node.sendall(framed(tag, body))
            is_clients_turn = tag == b"d"


def fields_of(row):
    fields, at = [], 2
    while at < len(row):
        length = struct.unpack_from("!i", row, at)[0]
        fields.append(None if length < 0 else row[at + 4:at + 4 + length].decode())
        at += 4 + max(length, 0)
    return fields


def data_row(fields):
    field = lambda text: struct.pack("!i", -1) if text is None else struct.pack("!i", len(text.encode())) + text.encode()
    return framed(b"D", struct.pack("!H", len(fields)) + b"".join(map(field, fields)))


class Peer:
    """A connection to the peer port of `target`, made with the folder of `name`. Messages are CBOR, as plain lists."""

    def __init__(self, cluster, name, target, claims=None):
        folder = cluster.folder(name)
        site = tomllib.load(open(f"{folder}/cluster.toml", "rb"))["ids"]["owners"][name]
        secret = tomllib.load(open(f"{folder}/secrets.toml", "rb"))["node_secret"].encode()
        self.node = claims or [site, 0]
        self.stream = cluster.tls(name, ssl.PROTOCOL_TLS_CLIENT).wrap_socket(socket.create_connection((cluster.hosts[target], PEER_PORT), 30))
        theirs = exactly(self.stream, 11)
        theirs += exactly(self.stream, theirs[-1])
        greeting = decode(io.BytesIO(theirs[11:]))
        body = encode([greeting[0], self.node, 0, os.urandom(32), *greeting[4:]])
        ours = theirs[:10] + bytes([len(body)]) + body
        self.stream.sendall(ours + hmac.digest(secret, b"dialer" + ours + theirs, "sha256"))
        exactly(self.stream, 32)

    def send(self, message):
        self.send_encoded(encode(message))

    def send_encoded(self, payload):
        self.stream.sendall(struct.pack("<II", len(payload), zlib.crc32(payload)) + payload)

    def receive(self):
        return decode(io.BytesIO(exactly(self.stream, struct.unpack("<II", exactly(self.stream, 8))[0])))


def encode(value):
    def head(kind, number):
        if number < 24:
            return bytes([kind << 5 | number])
        power = next(power for power in range(4) if number < 1 << (8 << power))
        return bytes([kind << 5 | 24 + power]) + number.to_bytes(1 << power, "big")

    match value:
        case None | False | True:
            return bytes([0xF6 if value is None else 0xF4 + value])
        case int():
            return head(0, value) if value >= 0 else head(1, ~value)
        case bytes():
            return head(2, len(value)) + value
        case str():
            return head(3, len(value.encode())) + value.encode()
        case list():
            return head(4, len(value)) + b"".join(map(encode, value))
        case {"pairs": pairs}:
            return head(5, len(pairs)) + b"".join(encode(part) for pair in pairs for part in pair)


def decode(source):
    kind, number = divmod(source.read(1)[0], 32)
    if number >= 24:
        number = int.from_bytes(source.read(1 << number - 24), "big")
    match kind:
        case 0 | 1:
            return ~number if kind else number
        case 2 | 3:
            return source.read(number) if kind == 2 else source.read(number).decode()
        case 4:
            return [decode(source) for _ in range(number)]
        case 5:
            return {"pairs": [[decode(source), decode(source)] for _ in range(number)]}
        case _:
            return {20: False, 21: True, 22: None}[number]
