#!/usr/bin/python3
"""Loses a port under load in clusters with random links, holders, groups and standbys, and repeats every request at the heir.

    TIDEMARK=target/debug/tidemark PYTHONPATH=tests/defects tests/promises/takeovers.py FIRST_SEED COUNT

None may take effect twice or be confirmed without its effect. One that was answered under `await_standby` gets that answer again.
"""

import collections
import itertools
import random
import sys
import threading
import time

from _takeover import fault, patiently, take_over
from defaults import attempt, cluster, connect, sql

TABLES = ["a", "b", "c"]


def draw_cluster(dice, has_standby):
    text = "[sites]\nP = 1\nS = 1\nH = 1\nK = 1\n[links]\n"
    for at, site in enumerate("PSH"):
        links = ", ".join(f"{other} = {dice.choice([10, 40, 150])}" for other in "SHK"[at:])
        text += f"{site} = {{ {links} }}\n"
    member = dice.choice("SHK")
    text += f'[groups]\nG = ["P", "{member}"]\n' + '[standby]\nP = "S"\n' * has_standby
    for table in TABLES[:2]:
        text += f"[{dice.choice(['copies', 'report_copies'])}.{table}]\nP = {dice.sample('SHK', dice.randint(1, 2))}\n"
    return text, member


def sell(connection, terminal, awaits, dice, sent):
    sql(connection, f"SET tidemark.await_standby = {awaits}")
    for number in itertools.count():
        name = f"r{terminal}-{number}"
        parts = dice.sample(list(itertools.product(TABLES, "PG" if terminal % 3 == 0 else "P")), dice.randint(1, 2))
        writes = (f"INSERT INTO {table} VALUES ('{owner}', gen_random_uuid(), '{name}') RETURNING id" for table, owner in parts)
        text = f"SET tidemark.request_id = '{name}'; {'; '.join(writes)}"
        sent.append((name, parts, text, awaits, attempt(connection, text)))
        if connection.closed:
            return
        time.sleep(dice.random() / 10)


def faults_of(seed, totals):
    dice, sent = random.Random(seed), []
    has_standby = dice.random() < 0.7
    (toml, member), heir = draw_cluster(dice, has_standby), dice.choice("SSHK")
    with cluster(toml, "--memory", "256") as (folder, sites):
        for table in TABLES:
            patiently(sites["P"], f"CREATE TABLE {table} (port text, id uuid, request text, PRIMARY KEY (port, id))")
        terminals = [(connect(sites["P"]), it, has_standby and it < 6, random.Random(dice.random()), sent) for it in range(12)]
        threads = [threading.Thread(target=sell, args=it) for it in terminals]
        [thread.start() for thread in threads], time.sleep(2)
        if restarting := dice.choice([None, None, "S", "H", "K"]):
            fault(folder, "kill", restarting), time.sleep(0.4)
        fault(folder, "kill", "P"), [thread.join() for thread in threads]
        if restarting:
            fault(folder, "start", restarting)
        time.sleep(3.5), take_over(folder, "P", heir)
        repeats = [patiently(sites[heir], text) for _, _, text, _, _ in sent]
        effects = collections.Counter()
        for table, (owner, site) in itertools.product(TABLES, [("P", heir), ("G", member)]):
            rows = patiently(sites[site], f"SET tidemark.max_lag = 0; SELECT request FROM {table} WHERE port = '{owner}'")
            effects.update((name, table, owner) for (name,) in rows)
    for (name, parts, _, awaits, first), repeat in zip(sent, repeats, strict=True):
        counts, is_answered = [effects[(name, *part)] for part in parts], isinstance(repeat, list)
        is_owed = awaits and isinstance(first, list)
        totals.update([("first answer" if repeat == first else "new answer") if is_answered else repeat, *["awaited"] * is_owed])
        if max(counts) > 1 or ((is_answered or repeat == "55T05") and min(counts) < 1) or (is_owed and repeat != first):
            yield f"seed {seed}: {name} got {first} and then {repeat}, and has {counts} rows in {parts}"


start, count = map(int, sys.argv[1:])
totals = collections.Counter()
faults = [it for seed in range(start, start + count) for it in faults_of(seed, totals)]
print(*faults[:20], f"{count} takeovers, {len(faults)} faults: {dict(totals)}", sep="\n")
sys.exit(bool(faults))
