"""With no fault and no overload, a prompt block waits 2 s for its third try and loses it, since a few other clients pause for 0.25 s.

Two ports with two lanes have nine clients each. Each block reads the other port's row, and then reads and writes its own port's.

Class: promise
Promise: C33 and docs/guarantees.md: "Without faults, a block commits by its third try, if it uses the same rows each time and its
client is prompt."
Cause: (by reading) crates/core/src/leader/commit/leases.rs, `holds_late_clock`. A slow client's last try holds the late clock for up
to 300 ms, and then no last try at the site may begin for four times as long. Behind two of those, a prompt block's request waits for
2 s, and it goes on with no lease.
Right outcome: the prompt blocks commit by their third try. Those of the slow clients may lose.
If nobody pauses, none loses a third try.
"""

import random
import threading
import time

from defaults import attempt, cluster, connect, sql, verdict

TOML = """sites = { A = 1, B = 1 }
links = { A = { B = 60 } }
copies.sailings = { A = ["B"], B = ["A"] }
settings = { lanes = "on", late_tables = ["sailings"] }
"""


def book(connection, own, other, pause):
    sql(connection, "BEGIN")
    for port in (other, own):
        answer = attempt(connection, f"SELECT free FROM sailings WHERE port = '{port}' AND voyage = 1")
        if isinstance(answer, str):
            break
    else:
        time.sleep(pause)
        answer = attempt(connection, f"UPDATE sailings SET free = {answer[0][0] - 1} WHERE port = '{own}' AND voyage = 1")
        answer = answer if isinstance(answer, str) else attempt(connection, "COMMIT")
    attempt(connection, "ROLLBACK")
    return answer


def tries_of_prompt_blocks(pause):
    """Returns how many there were, and how many tries each took that lost its third."""
    counts, end = [], time.monotonic() + 15

    def client(own, other, pause):
        connection = connect(sites[own])
        while time.monotonic() < end:
            tries = 1
            while book(connection, own, other, pause) == "40001":
                tries += 1
                if time.monotonic() > end:
                    break
            if not pause:
                counts.append(tries)
            time.sleep(random.random() / 10)

    threads = [threading.Thread(target=client, args=(*ports, it)) for ports in ("AB", "BA") for it in [0] * 6 + [pause] * 3]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    return len(counts), [tries for tries in counts if tries > 3]


with cluster(TOML) as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage))")
    time.sleep(1.5)
    for name, site in sites.items():
        sql(connect(site), f"INSERT INTO sailings VALUES ('{name}', 1, 1000000)")
    time.sleep(1)
    count, losers = tries_of_prompt_blocks(0.25)
verdict(bool(losers), f"{len(losers)} of {count} prompt blocks lost a third try: {losers}")
