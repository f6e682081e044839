"""A port with time to spare holds back its own local bookings, and refuses many with `53T01`, because the owner to which it
forwards other clients' blocks is overloaded.

A is given one core, and B up to three others. B has a crowd whose blocks write A's rows, and one desk that writes B's own. A's own
clients overload A.

Class: promise
Promise: docs/overload.md: "A site with more work than it can do holds new transactions back". If "A crowd waits ... for other
ports", then "Transactions like those" wait, and "Local writes do not."
Cause: crates/front/src/connection.rs, `submit`, passes a forwarded answer to `Doors::note_answer`, which takes the owner's
`strain.of_site` for its own site's.
Right outcome: B's local bookings are neither refused nor held back.
In the control A has no clients of its own. B's crowd then gets far more done, and B is busier.
"""

import contextlib
import os
import threading
import time

from defaults import attempt, cluster, connect, connect_node, not_staged, sql, verdict

TOML = 'sites = { A = 3, B = 1 }\nlinks = { A = { B = 20 } }\naccepts_writes = { A = ["B"] }\n'
SCHEMA = """CREATE TABLE bookings (port text, id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (port, id));
CREATE FUNCTION book() RETURNS void LANGUAGE plpgsql AS $$
DECLARE price bigint := 0;
BEGIN
    INSERT INTO bookings (port) VALUES ('A');
    FOR i IN 1..20000 LOOP price := price + 1; END LOOP;
END $$"""
BLOCK = ["BEGIN", "INSERT INTO bookings (port) VALUES ('A')", "COMMIT"]


def pin(pid, cores):
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread), cores)


def cpu_seconds(pid):
    return sum(map(int, open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def beside(clients_at_a, clients_at_b):
    """Returns the share of the desk's bookings that were refused or took over 0.1 s, and what was seen."""
    is_over, answers, pid = threading.Event(), [], sites["B"]["nodes"][0]["pid"]

    def crowd(connection, statements):
        while not is_over.is_set():
            if any([isinstance(attempt(connection, it), str) for it in statements]):
                time.sleep(0.3)

    clients = [(connect_node(sites["A"], sites["A"]["nodes"][n % 3]), ["SELECT book()"]) for n in range(clients_at_a)]
    clients += [(connect(sites["B"]), BLOCK) for _ in range(clients_at_b)]
    threads, desk = [threading.Thread(target=crowd, args=it) for it in clients], connect(sites["B"])
    [thread.start() for thread in threads]
    try:
        time.sleep(4)
        used, began = cpu_seconds(pid), time.monotonic()
        while (sent := time.monotonic()) < began + 10:
            answer = attempt(desk, "INSERT INTO bookings (port) VALUES ('B')")
            answers.append("slow" if answer == 1 and time.monotonic() - sent > 0.1 else answer)
            time.sleep(0.2)
        busy = (cpu_seconds(pid) - used) / (time.monotonic() - began)
    finally:
        is_over.set(), [thread.join() for thread in threads], [connection.close() for connection, _ in clients]
    time.sleep(2)
    refused, slow = answers.count("53T01"), answers.count("slow")
    return (refused + slow) / len(
        answers
    ), f"{refused} of B's {len(answers)} local bookings got 53T01 and {slow} took over 0.1 s, and B used {busy:.0%} of a core"


first, *rest = sorted(os.sched_getaffinity(0))[:4]
if not rest:
    not_staged("it needs two cores")
with cluster(TOML, "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    [pin(node["pid"], {first}) for node in sites["A"]["nodes"]], pin(sites["B"]["nodes"][0]["pid"], rest), pin(os.getpid(), rest)
    # B must have time to spare, also on a slow machine or in a debug build.
    for crowd_size in (600, 300, 150, 75):
        if (control := beside(0, crowd_size))[0] <= 0.07:
            break
    seen = beside(240, crowd_size)
if control[0] > 0.07:
    not_staged(f"in the control {control[1]}")
verdict(seen[0] > 0.15, f"with A overloaded {seen[1]}; with A at ease {control[1]}")
