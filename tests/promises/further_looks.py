"""P123, P132, P139, P140, P143, P145: the parts of these that no other check looks at. The load of ledger.py runs beside most."""
import json, re, subprocess, time, urllib.request
from common import BIN, attempt, cluster, connect, connect_node, sql, status, tidemark, verdict
from ledger import TOML, Load, fault, prepare, wait_for_voters

wrong, looks = [], []
def expect(promise, got, expected):
    looks.append(promise), wrong.extend([f"{promise}: {got!r}, not {expected!r}"] * (got != expected))
def soon(look, expected, limit=30):
    deadline = time.time() + limit
    while (got := look()) != expected and time.time() < deadline:
        time.sleep(0.1)
    return got
def metric(node, pattern):
    text = urllib.request.urlopen(f"http://{node['admin']}/metrics").read().decode()
    return sum(float(line.rpartition(" ")[2]) for line in text.splitlines() if re.match(f"tidemark_{pattern}", line))

with cluster(TOML, "--memory", "128") as (folder, sites):
    prepare(sites)
    node = sites["A"]["nodes"][0]
    a = connect_node(sites["A"], node)
    for _ in range(10):
        before = metric(node, 'transactions_total{.*kind="read".*outcome="committed"')
        sql(a, "SELECT n FROM totals WHERE owner = 'A'"), time.sleep(0.5)
        expect("P143, a metric's age", metric(node, 'transactions_total{.*kind="read".*outcome="committed"'), before + 1)

    # What EXPLAIN calls local must wait for nobody, and one write of a cycle cannot be local.
    plans = {}
    for name, site in sites.items():
        connection, text = connect(site), f"UPDATE totals SET n = n WHERE owner = '{name}'"
        plans[name] = str(sql(connection, f"EXPLAIN {text}"))
        waited = sql(connection, f"{text}; SHOW tidemark.waited_for")[0][0]
        expect(f"P145, {name} waited for {waited!r} under {plans[name]}", "and local" in plans[name], not waited)
        expect("P145, the reason", all(re.search(f"Waits for[^']* {peer}\\b", plans[name]) for peer in waited.split(",") if peer), True)
    expect("P145, a write that is not local", all("and local" in plan for plan in plans.values()), False)
    [sql(connect(site), f"SELECT post('{name}', -1 - {ord(name)}, NULL, '')") for name, site in sites.items()]

    load = Load(folder)
    sql(a, "CREATE TABLE wide (k int PRIMARY KEY, pad text); SET statement_timeout = '60s'"), sql(a, "INSERT INTO wide SELECT g, repeat(md5(g::text), 10) FROM generate_series(1, 50000) g")
    saving = subprocess.Popen([BIN, "backup", f"{folder}/../saved", "--dir", folder], stdout=subprocess.DEVNULL)
    while saving.poll() is None and subprocess.run(f"find {folder}/../saved -type f -size +0 | grep -q .", shell=True, stderr=subprocess.DEVNULL).returncode:
        time.sleep(0.005)
    subprocess.run(["kill", "-STOP", str(saving.pid)])
    expect("P139, beside a backup that stands still", [attempt(a, text) for text in ("UPDATE wide SET pad = '' WHERE k > 49990", "TRUNCATE wide", "DROP TABLE wide")], [10, -1, -1])
    subprocess.run(["kill", "-CONT", str(saving.pid)])
    expect("P139, P113", saving.wait(), 0)
    file, = [table["file"] for table in json.load(open(f"{folder}/../saved/manifest.json"))["tables"] if table["name"] == "wide"]
    expect("P139, P113, whole rows", sum(len(line) > 320 for line in open(f"{folder}/../saved/{file}")), 50000)

    # A change that would drop B's copy stalls on a slow or absent site, and is undone.
    open(f"{folder}/../next.toml", "w").write(TOML.replace('[copies.ledger]\nA = ["B"]', '[copies.ledger]\nA = ["C"]').replace('G = ["A", "C"]', 'G = ["A", "B"]'))
    fault(folder, "partition", "C", "rest")
    expect("P140, stalled", bool(tidemark(folder, "apply", f"{folder}/../next.toml", "--timeout", "4").returncode), True)
    undoing = subprocess.Popen([BIN, "apply", f"{folder}/../cluster.toml", "--dir", folder, "--timeout", "90"], stdout=subprocess.DEVNULL)
    time.sleep(3), fault(folder, "kill", leading := status(folder, "A")["leader"]), fault(folder, "heal"), fault(folder, "start", leading)
    expect("P140, undone", undoing.wait(), 0)
    wait_for_voters(folder)
    holds = lambda name, owner: attempt(connect(sites[name]), f"SET tidemark.max_lag = 0; SELECT count(*) > 0 FROM ledger WHERE owner = '{owner}'")
    expect("P140, the old copies", [holds("B", "A"), holds("C", "A"), holds("B", "G"), holds("C", "G")], [[(True,)], "55T03", "55T03", [(True,)]])

    # The runbook's rehearsals, each with the metrics that its alert goes by.
    for node in sites["B"]["nodes"]:
        fault(folder, "kill", node["name"]), fault(folder, "wipe", node["name"]), fault(folder, "start", node["name"])
        expect("P123, a disk is lost", wait_for_voters(folder), True)
    fault(folder, "kill", "A-2,A-3")
    expect("P143, TidemarkQuorumLost", soon(lambda: metric(sites["A"]["nodes"][0], "leader{"), 0), 0)
    fault(folder, "start", "A-2")
    expect("P143, TidemarkNodeNotVoting", metric(sites["A"]["nodes"][1], "voter{"), 0)
    fault(folder, "wipe", "A-3"), fault(folder, "start", "A-3")
    expect("P123, a site has lost its majority", wait_for_voters(folder), True)
    refusals = lambda: sum(metric(node, 'refusals_total{.*"55T0[12]"') for node in sites["B"]["nodes"] + sites["C"]["nodes"])
    before = refusals()
    fault(folder, "partition", "A", "rest")
    expect("P143, TidemarkCopyLagging", soon(lambda: metric(sites["B"]["nodes"][0], 'copy_lag_seconds{(?=.*"totals").*owner="A"') > 5, True), True)
    expect("P143, TidemarkRefusingWrites", refusals() > before, True)
    fault(folder, "heal"), time.sleep(3), load.stop()
    expect("P123, P140, the ledger", load.judge()[:3], [])

with cluster('[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 20, C = 20, D = 20 }\nB = { C = 20, D = 20 }\nC = { D = 20 }\n[groups]\nG = ["A", "B"]\n'
             '[copies.berth_plans]\n"*" = ["*"]\n[copies.sailings]\n"*" = ["*"]\n', "--memory", "128") as (folder, sites):
    bench = lambda *flags: subprocess.run([BIN, "bench", "--endpoints", f"{folder}/endpoints.json", "--records", "60000", "--seconds", "0", "--settle", "5", *flags], capture_output=True, text=True)
    expect("P132, whole", bench().returncode, 0)
    a = connect(sites["A"])
    for damage in ("UPDATE sailings SET free = free {} 1 WHERE port = 'A' AND voyage = 1", "UPDATE pools SET free = free {} 1 WHERE grp = 'G' AND kind = 1",
                   "UPDATE slots SET sold = '{}' = '-' WHERE port = 'A' AND voyage = 1 AND slot = 1"):
        sql(a, damage.format("-"))
        expect(f"P132, {damage}", "invariants are broken" in (done := bench("--no-load")).stderr and done.returncode != 0, True)
        sql(a, damage.format("+"))
        expect("P132, mended", bench("--no-load").returncode, 0)
verdict(wrong, f"{len(looks)} looks; {wrong}")
