#!/usr/bin/python3
"""A replaced machine vouches for a node whose disk was full while it was replaced, and the two go on without an acknowledged write.

A follower stops gracefully, and the leader keeps its final state. The leader's machine freezes and is replaced. The follower runs meanwhile on a full disk, and so saves nothing.
It is then restarted with room, the old machine thaws, and the other two nodes are paused.
Cause: the follower's disk is as the graceful stop left it, and shows nothing of the replacement (crates/consensus/src/seats.rs).
Broken: "Once a site has admitted a process as one of its nodes, an earlier process of that name makes no majority" (docs/guarantees.md).
"""
import contextlib, json, os, random, shutil, signal, subprocess, tempfile, time
import psycopg2
from common import BIN, connect, not_staged, sql, status, tidemark, verdict

NET = f"127.{random.randint(100, 250)}.{random.randint(1, 250)}"
machines = {}


def deploy(hosts):
    open(f"{tmp}/cluster.toml", "w").write(f"[sites]\nA = {json.dumps([f'{NET}.{host}:21001' for host in hosts])}\n")
    subprocess.run([BIN, "deploy", f"{tmp}/cluster.toml", "--out", f"{tmp}/prod", "--data-dir", "data", "--memory", "128"], check=True, capture_output=True)
    site = json.load(open(f"{operator}/endpoints.json"))["sites"]["A"]
    return {**site, "dsn": site["dsn"].replace("=tls/", f"={operator}/tls/")}


def start(machine, name, **settings):
    """A machine keeps the files that it was first given."""
    if not os.path.exists(f"{tmp}/{machine}"):
        shutil.copytree(f"{tmp}/prod/nodes/{name}", f"{tmp}/{machine}")
    machines[machine] = subprocess.Popen(["./start"], cwd=f"{tmp}/{machine}", env=os.environ | settings | {"TIDEMARK": os.path.abspath(BIN)}, stderr=subprocess.DEVNULL)


def stop(machine, how):
    machines[machine].send_signal(how)
    machines.pop(machine).wait()


def answer(node, text, limit):
    """None if that node gives none in time."""
    deadline = time.monotonic() + limit
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg2.Error), contextlib.closing(connect(site, host=node["host"], port=node["port"], connect_timeout=2)) as connection:
            return sql(connection, text)
        time.sleep(0.2)


with tempfile.TemporaryDirectory() as tmp:
    operator = f"{tmp}/prod/operator"
    try:
        site = deploy([1, 2, 3])
        nodes = {node["name"]: node for node in site["nodes"]}
        for name in nodes:
            start(name, name)
        if not all(answer(node, "CREATE TABLE IF NOT EXISTS notes (owner text, id int, PRIMARY KEY (owner, id))", 60) for node in nodes.values()):
            not_staged("not all nodes serve")
        keeper, stopped, third = sorted(nodes, key=lambda name, leading=status(operator, "A")["leader"]: name != leading)
        stop(stopped, signal.SIGTERM)
        machines[keeper].send_signal(signal.SIGSTOP)
        # Over its old connection, the third node would leave word of the successor in the frozen machine's socket.
        stop(third, signal.SIGKILL)
        start(third, third)

        deploy([host + 10 * (name == keeper) for host, name in enumerate(nodes, 1)])
        open(f"{tmp}/full", "w").close()
        start(stopped, stopped, TIDEMARK_DISK_FAULTS=tmp)
        start("new", keeper)
        # The site may wait for the full disk. It must then say so, and go on once there is room.
        write, deadline = "INSERT INTO notes VALUES ('A', 1) ON CONFLICT DO NOTHING", time.monotonic() + 90
        while answer(nodes[third], write, 1) is None:
            if time.monotonic() > deadline:
                verdict(True, "the site did not go on with the new machine")
            if os.path.exists(f"{tmp}/full") and f"the disk of {stopped} is full or hung" in json.dumps(status(operator, "A")):
                os.remove(f"{tmp}/full")

        stop(stopped, signal.SIGKILL)
        for machine in "new", third:
            machines[machine].send_signal(signal.SIGSTOP)
        start(stopped, stopped)
        machines[keeper].send_signal(signal.SIGCONT)
        rows = answer(nodes[stopped], "INSERT INTO notes VALUES ('A', 2) ON CONFLICT DO NOTHING; SELECT id FROM notes", 10)
        verdict(rows is not None and (1,) not in rows, f"row 1 was acknowledged, and a later write beside the old machine saw {rows}")
    finally:
        for machine in list(machines):
            stop(machine, signal.SIGKILL)
