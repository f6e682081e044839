#!/usr/bin/python3
"""What holds in spite of waits_outlast_two_seconds.

Beside a slow site, a large write, a unique index and a queue of changes of the schema may wait for over 2 s. Each still ends, and is
then whole at both sites if it was acknowledged, and at neither if it was refused. A `statement_timeout` ends each of those waits.
The simulator's long_waits.rs has the bounds in seconds, which a busy machine cannot show.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from common import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.notes]\nB = ["A"]\nA = ["B"]\n[settings]\norder = ["A", "B", "C"]\n'
REFUSALS = ("55T01", "55T02", "57014")


def timed(site, text):
    connection, began = connect(site), time.monotonic()
    return attempt(connection, text), round(time.monotonic() - began, 1)


with cluster(TOML, "--memory", "512") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE notes (port text, id int, body text, PRIMARY KEY (port, id))")
    sql(connect(sites["B"]), "INSERT INTO notes VALUES ('B', -1)")
    tidemark(folder, "fault", "slow", "A", "380", check=True)
    time.sleep(3)
    seen = {"a small write": timed(sites["B"], "INSERT INTO notes VALUES ('B', 0)")}
    seen["60 MB"] = timed(sites["B"], "INSERT INTO notes SELECT 'B', i, repeat('x', 30000) FROM generate_series(1, 2000) i")
    seen["a unique index"] = timed(sites["B"], "CREATE UNIQUE INDEX ON notes (port, id)")
    changes = {}
    threads = [
        threading.Thread(
            target=lambda n=n: changes.setdefault(
                f"t{n}",
                timed(sites["ABC"[n % 3]], f"CREATE TABLE t{n} (port text PRIMARY KEY) WITH (tidemark.owner_column = port)"),
            )
        )
        for n in range(30)
    ]
    [each.start() for each in threads]
    [each.join() for each in threads]
    seen["the slowest of 30 CREATE TABLEs"] = max(changes.values(), key=lambda it: it[1])

    # Each of these needs well over a second of that link, so none can be acknowledged unless it outlasts its timeout.
    BOUND = "SET statement_timeout = '1s'; "
    bounded = [
        attempt(
            connect(sites["B"]), BOUND + "INSERT INTO notes SELECT 'B', i, repeat('x', 30000) FROM generate_series(2001, 4000) i"
        ),
        attempt(connect(sites["B"]), BOUND + "CREATE UNIQUE INDEX bounded ON notes (port, id)"),
    ]
    with ThreadPoolExecutor(30) as pool:
        queue = list(
            pool.map(
                lambda n: timed(
                    sites["ABC"[n % 3]], f"{BOUND}CREATE TABLE u{n} (port text PRIMARY KEY) WITH (tidemark.owner_column = port)"
                ),
                range(30),
            )
        )
    changes |= {f"u{n}": outcome for n, outcome in enumerate(queue)}
    wrong = [f"with a timeout, an answer was {it}" for it in bounded if it not in REFUSALS]
    if not any(answer in REFUSALS for answer, _ in queue):
        wrong.append("the timeout ended no wait in the queue")
    wrong += [
        f"an answer was {it}" for it, _ in [*seen.values(), *changes.values()] if not isinstance(it, int) and it not in REFUSALS
    ]

    tidemark(folder, "fault", "slow", "A", "0", check=True)
    done = {name: answer not in REFUSALS for name, (answer, _) in (seen | changes).items()}
    rows = [(-1, None)] + [(0, None)] * done["a small write"] + [(id, True) for id in range(1, 2001)] * done["60 MB"]
    expected = {
        "SELECT id, body = repeat('x', 30000) FROM notes WHERE port = 'B' ORDER BY id": rows,
        "SELECT count(*) FROM pg_indexes WHERE indexname IN ('notes_port_id_idx', 'bounded')": [(int(done["a unique index"]),)],
        "SELECT tablename FROM pg_tables WHERE tablename ~ '^[tu][0-9]' ORDER BY 1": [
            (name,) for name in sorted(changes) if done[name]
        ],
    }
    for site in "AB":
        sql(reader := connect(sites[site]), "SET statement_timeout = '60s'; SET tidemark.max_lag = 0")
        wrong += [
            f"at {site}, {text} gave {str(got)[:200]}"
            for text, right in expected.items()
            if (got := attempt(reader, text)) != right
        ]
    if not wrong and not any(seconds > 4 for _, seconds in seen.values()):
        not_staged(f"nothing waited long: {seen}")
    verdict(bool(wrong), "; ".join(wrong) or f"only time was lost; (answer, seconds): {seen}")
