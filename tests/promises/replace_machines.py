"""P141, P142, P146: under load, each machine of a deployed site is replaced in turn, by the runbook's steps. Also calls from other releases, and faults that must be refused."""
import itertools, json, os, random, re, shutil, signal, socket, subprocess, tempfile, threading, time, urllib.error, urllib.request
import psycopg2
from common import BIN, cluster, connect, connect_node, sql, tidemark, verdict
from ledger import endpoints, wait_for_voters

NET, hosts, machines, wrong, acknowledged, ids = f"127.{random.randint(100, 250)}.{random.randint(1, 250)}", [1, 2, 3], {}, [], {}, itertools.count()
stopping = threading.Event()


def deploy():
    global site
    addresses = json.dumps([f"{NET}.{host}:21001" for host in hosts])
    open(f"{tmp}/cluster.toml", "w").write(f'[sites]\nA = {addresses}\nB = ["{NET}.9:21001"]\n[links]\nA = {{ B = 20 }}\n[copies.t]\nA = ["B"]\n[settings]\nadmin_sites = []\n')
    subprocess.run([BIN, "deploy", f"{tmp}/cluster.toml", "--out", f"{tmp}/prod", "--data-dir", "data", "--memory", "128"], check=True, capture_output=True)
    site = {name: {**it, "dsn": it["dsn"].replace("=tls/", f"={operator}/tls/")} for name, it in endpoints(operator).items()}


def start(name):
    machine = f"{tmp}/machine{hosts[int(name[2]) - 1] if name != 'B-1' else 9}"
    shutil.copytree(f"{tmp}/prod/nodes/{name}", machine, dirs_exist_ok=True)
    machines[name] = subprocess.Popen(["./start"], cwd=machine, env=os.environ | {"TIDEMARK": os.path.abspath(BIN)}, stderr=subprocess.DEVNULL)


def stop(name, how):
    machines[name].send_signal(how), machines.pop(name).wait()


def client():
    while not stopping.is_set():
        try:
            connection = connect(site["A"], connect_timeout=2)
            while not stopping.wait(0.01):
                sql(connection, f"INSERT INTO t VALUES ('A', {(id := next(ids))}, repeat(md5('{id}'), 100))")
                acknowledged[id] = time.monotonic()
        except psycopg2.Error:
            time.sleep(0.05)


def press(folder, **button):
    """The status with which a live page on that folder answers."""
    page = subprocess.Popen([BIN, "page", "--dir", folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=os.environ | {"TIDEMARK_PAGE_KEY": (key := "k" * 32)})
    try:
        address = next(found[0] for line in page.stdout if (found := re.search(r"http://[\d.]+:\d+", line)))
        headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
        return urllib.request.urlopen(urllib.request.Request(f"{address}/api/fault", json.dumps(button).encode(), headers)).status
    except urllib.error.HTTPError as error:
        return error.code
    finally:
        page.kill(), page.wait()


with tempfile.TemporaryDirectory() as tmp:
    operator, names = f"{tmp}/prod/operator", ["A-1", "A-2", "A-3", "B-1"]
    try:
        deploy(), [start(name) for name in names], wait_for_voters(operator)
        sql(connect(site["A"]), "CREATE TABLE t (o text, id int, pad text, PRIMARY KEY (o, id))")
        threads = [threading.Thread(target=client, daemon=True) for _ in range(4)]
        [thread.start() for thread in threads]
        for index, replaced in enumerate(names[:3]):
            time.sleep(2), stop(replaced, signal.SIGKILL)
            hosts[index] += 3
            deploy(), start(replaced)
            wrong += [f"P141: the new {replaced} does not vote"] * (not wait_for_voters(operator))
            for name in (name for name in names if name != replaced):
                stop(name, signal.SIGTERM), start(name)
                wrong += [f"P141: {name} does not vote again"] * (not wait_for_voters(operator))
        time.sleep(2), stopping.set(), [thread.join() for thread in threads]
        times = sorted(acknowledged.values()) + [time.monotonic()]
        gap = max(later - earlier for earlier, later in zip(times, times[1:]))
        wrong += [f"P141: no write for {gap:.1f} s"] * (gap > 5)
        for it, node in ((it, node) for it in site.values() for node in it["nodes"]):
            held = {id for id, in sql(connect_node(it, node), "SET tidemark.max_lag = 0; SELECT id FROM t WHERE o = 'A'")}
            wrong += [f"P1, P141: {node['name']} lacks acknowledged rows"] * bool(acknowledged.keys() - held)
        for words in ["partition", "A", "B"], ["slow", "A", "100"], ["kill", "A-1"], ["wipe", "A-1"]:
            wrong += [f"P146: `fault {words[0]}` was obeyed"] * (not tidemark(operator, "fault", *words).returncode)
        code = press(operator, fault="cut", target="A")
        wrong += [f"P146: the page of a deployed cluster said {code}"] * (code not in (400, 403))
        wrong += ["P146: a refused fault did harm"] * bool(tidemark(operator, "check").returncode)
    finally:
        [stop(name, signal.SIGKILL) for name in list(machines)]

with cluster("[sites]\nA = 2\n", "--memory", "128") as (folder, sites):
    codes = [press(folder, fault=kind, target=target) for kind, target in (("kill", "A-2"), ("wipe", "A-2"), ("kill", "A-2 wipe"), ("start", "A-2"))]
    wrong += [f"P146: the buttons said {codes}"] * ([code == 200 for code in codes] != [True, False, False, True])
    # A real greeting, with only its versions changed: the newest follows the magic, and the oldest is the first item after the length and the array's head.
    for node, (version, advice) in zip(sites["A"]["nodes"], [(1, "upgrade it"), (23, "upgrade this node")]):
        connect_node(sites["A"], node)
        host, port = re.search(rf'{node["port"]}", peer = "(.*?):(\d+)"', open(f"{folder}/resolved-cluster.toml").read()).groups()
        with socket.create_connection((host, port)) as call:
            greeting = call.recv(300)
            call.sendall(greeting[:8] + bytes([0, version]) + greeting[10:12] + bytes([version]) + greeting[13:])
            deadline = time.monotonic() + 10
            while advice not in open(node["log"]).read() and time.monotonic() < deadline:
                time.sleep(0.1)
        wrong += [f"P142: called with version {version}, {node['name']} does not log '{advice}'"] * (advice not in open(node["log"]).read())
verdict(wrong, f"{len(acknowledged)} acknowledged, the longest gap {gap:.1f} s; {wrong}")
