#!/usr/bin/python3
"""A block sets a sequence above 2^53 and draws, and its node dies. Its site can then draw no more.

The draw has moved the site's counter into a block that only the lost `setval` had made.
Correct: the site goes on drawing (P92).
"""

from common import attempt, cluster, connect, connect_node, not_staged, seconds_until_write, sql, tidemark, verdict

PATIENT = "SET statement_timeout = '60s'; SET tidemark.max_lag = 0"

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n", "--memory", "128") as (folder, sites):
    if seconds_until_write(sites["A"], "CREATE SEQUENCE IF NOT EXISTS s", 60) is None:
        not_staged("the sequence was not made")
    block = connect(sites["B"])
    sql(block, PATIENT)
    shown = [attempt(block, text) for text in ("BEGIN", f"SELECT setval('s', {10**18})", "SELECT nextval('s')")][-1]
    tidemark(folder, "fault", "kill", "B", check=True)
    tidemark(folder, "fault", "start", "B", check=True)
    later = connect_node(sites["B"], sites["B"]["nodes"][0], limit=60)
    sql(later, PATIENT)
    drawn = attempt(later, "SELECT nextval('s')")
    verdict(isinstance(drawn, str) or drawn == shown, f"the block drew {shown}, and the next draw gave {drawn}")
