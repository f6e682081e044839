"""P150, P151: every form of write under `tidemark.await_standby`.

While its port is cut off, no try may be told that it has committed: not the first, nor a repeat at any node, also under a new leader.
After the heal each is answered. Then more are answered, the port is lost at once, and its standby must have them all, and their request ids.
"""

import contextlib
import threading
import time

from common import cluster, status, tidemark, verdict
from ledger import fault, wait_for_voters
from pq import Connection, Error

TOML = '[sites]\nA = 3\nB = 3\nC = 1\n[links]\nA = { B = 150, C = 20 }\nB = { C = 150 }\n[groups]\nG = ["B"]\n[standby]\nB = "A"\n[copies.shared]\nB = ["C"]\n'
ON, NAME, ROW = "SET tidemark.await_standby = on", "SET tidemark.request_id = 'r{id}'", "INSERT INTO own VALUES ('B', {id})"
FORMS = {
    "plain": [ON, f"{NAME}; {ROW}"],
    "prepared": [ON, ("INSERT INTO own VALUES ('B', $1) RETURNING tidemark.request_id($2)",)],
    "function": [ON, f"{NAME}; SELECT put({{id}})"],
    "copied": [ON, f"{NAME}; INSERT INTO shared VALUES ('B', {{id}})"],
    "group": [ON, f"{NAME}; INSERT INTO own VALUES ('G', {{id}})"],
    "home": [ON, f"{NAME}; INSERT INTO home VALUES ({{id}})"],
    "large": [ON, f"{NAME}; {ROW}; INSERT INTO bulk SELECT 'B', {{id}}, i, repeat('x', 500) FROM generate_series(1, 4000) i"],
    "block in one piece": [ON, f"BEGIN; {NAME}; {ROW}; COMMIT"],
    "block": [ON, "BEGIN", NAME, ROW, "COMMIT"],
    "local first": ["BEGIN", "SET LOCAL tidemark.await_standby = on", NAME, ROW, "COMMIT"],
    "local in one piece": [f"BEGIN; {NAME}; {ROW}; SET LOCAL tidemark.await_standby = on; COMMIT"],
    "local last": ["BEGIN", NAME, ROW, "SET LOCAL tidemark.await_standby = on", "COMMIT"],
    "set_config": [f"{NAME}; {ROW}; SELECT set_config('tidemark.await_standby', 'on', true)"],
    "timeout": [ON, "SET statement_timeout = '700ms'", f"{NAME}; {ROW}"],
}
ALL = "SET tidemark.max_lag = 0; SELECT id FROM own WHERE o IN ('B', 'G') UNION ALL SELECT id FROM shared WHERE o = 'B' UNION ALL SELECT id FROM home"
wrong = []


def connect(site, number=0):
    node = sites[site]["nodes"][number]
    return contextlib.closing(
        Connection(
            f"postgresql://{sites[site]['dsn'].split('//')[1].split('@')[0]}@{node['host']}:{node['port']}/tidemark?connect_timeout=5"
        )
    )


def send_all(base, site, number):
    """Each form's SQLSTATE, or `done`."""

    def send(id, name):
        try:
            with connect(site, number) as connection:
                for step in FORMS[name]:
                    if isinstance(step, tuple):
                        connection.run_prepared(step[0], [id, f"r{id}"])
                    else:
                        connection.run(step.format(id=id))
                told[name] = "done"
        except Error as error:
            told[name] = error.code

    told, threads = {}, [threading.Thread(target=send, args=pair) for pair in enumerate(FORMS, base)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    print(base, site, number, told, flush=True)
    return told


def is_told_of_commit(code):
    return code in ("done", "55T05")


with cluster(TOML, "--memory", "128") as (folder, sites):
    with connect("B") as connection:
        connection.run("""CREATE TABLE own (o text, id int, PRIMARY KEY (o, id)); CREATE TABLE shared (o text, id int, PRIMARY KEY (o, id)); CREATE TABLE home (id int PRIMARY KEY);
            CREATE TABLE bulk (o text, id int, i int, pad text, PRIMARY KEY (o, id, i)); CREATE FUNCTION put(id int) RETURNS int LANGUAGE sql AS $$ INSERT INTO own VALUES ('B', id) RETURNING id $$""")
    time.sleep(1), fault(folder, "partition", "B", "rest")
    for turn in range(6):
        if turn == 3:
            fault(folder, "kill", leading := status(folder, "B")["leader"]), fault(folder, "start", leading), time.sleep(3)
        wrong += [f"{name} got {code} in a cut" for name, code in send_all(100, "B", turn % 3).items() if is_told_of_commit(code)]
    fault(folder, "heal"), wait_for_voters(folder), time.sleep(3)
    answered = {
        id
        for base in (100, 200)
        for told in [send_all(base, "B", 1)]
        for id, name in enumerate(FORMS, base)
        if is_told_of_commit(told[name])
    }
    fault(folder, "kill", "A,B"), fault(folder, "start", "A"), time.sleep(6)
    if (done := tidemark(folder, "retire", "B", "--heir", "A", "--yes")).returncode:
        verdict(True, f"retire: {(done.stdout + done.stderr)[-500:]}")
    with connect("A") as connection:
        wrong += [f"lost with the port: {gone}" for gone in [answered - {int(row[0]) for row in connection.rows(ALL)}] if gone]
    repeats = send_all(200, "A", 0)
    wrong += [
        f"the repeat of {name} got {repeats[name]} at the heir"
        for id, name in enumerate(FORMS, 200)
        if id in answered and not is_told_of_commit(repeats[name])
    ]
verdict(wrong, f"{len(answered)} of {2 * len(FORMS)} answered; {sorted(set(wrong))}")
