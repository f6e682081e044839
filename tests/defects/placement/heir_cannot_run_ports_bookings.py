#!/usr/bin/python3
"""An heir got the port's own rows and not the copies that the port held, so each booking that reads a partner failed there with 55T03.

Correct: the preview names the copy, and the booking runs at the heir, whether the port hands over or is lost.
"""

from common import attempt, cluster, connect, failed, seconds_until_write, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nHEIR = 1\n[links]\nA = { B = 20, HEIR = 20 }\nB = { HEIR = 20 }\n[copies.room]\nA = ["HEIR"]\nB = ["A"]\n'
BOOK = "UPDATE room SET free = free - 1 WHERE port = 'A' AND EXISTS (SELECT 1 FROM room WHERE port = 'B' AND free > 0)"


def outcome(is_lost):
    with cluster(TOML, "--memory", "128") as (folder, sites):
        sql(
            connect(sites["A"]),
            "CREATE TABLE room (port text PRIMARY KEY, free integer) WITH (tidemark.owner_column = port); INSERT INTO room VALUES ('A', 9)",
        )
        for site, text in ("B", "INSERT INTO room VALUES ('B', 9) ON CONFLICT (port) DO UPDATE SET free = 9"), ("A", BOOK):
            if seconds_until_write(sites[site], text, 30) is None:
                failed(f"{text} failed")
        if is_lost:
            tidemark(folder, "fault", "kill", "A", check=True)
        retired = tidemark(folder, "retire", "A", "--heir", "HEIR", "--yes", "--timeout", "60")
        return retired.returncode, "room of B" in retired.stdout, attempt(connect(sites["HEIR"]), BOOK)


seen = [outcome(False), outcome(True)]
verdict(seen != [(0, True, 1)] * 2, f"the exit code, whether the copy was named, and the booking: {seen}")
