"""A home's leader that alone has lost its link to a port never hands over, so that port's copy of the home's tables stays stalled.

Cause: a home only kept pinging the ports with which it shared no other rows, and did not need them (`need_those_with_business` in
crates/core/src/leader/contacts.rs). So it never found one silent, and never began a survey of its followers' links.
"""
import time
from common import *

TOML = '[sites]\nA = 3\nM = 1\nB = 1\n[links]\nA = { M = 20, B = 20 }\nM = { B = 20 }\n[settings]\norder = ["A", "M", "B"]\n'

with cluster(TOML, "--memory", "128") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE countries (id int PRIMARY KEY); INSERT INTO countries VALUES (1)")
    # The business of the change itself lapses first.
    time.sleep(8)
    old = leader(folder, "A", sites["A"]["nodes"])
    tidemark(folder, "fault", "partition", old["name"], "B").check_returncode()
    time.sleep(2)
    b, deadline, fresh = connect(sites["B"]), time.monotonic() + 30, None
    sql(b, "SET tidemark.max_lag = '1s'")
    while fresh != [(1,)] and time.monotonic() < deadline:
        fresh = attempt(b, "SELECT count(*) FROM countries")
    verdict(fresh != [(1,)], f"with {old['name']} cut off from B, {status(folder, 'A')['leader']} leads A, and a fresh read at B gets {fresh}")
