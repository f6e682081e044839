"""While two sites keep writing and one's clock trails, no position is a time. `restore --until TIME` must be that time all the same.

Class: wrong
Promise: docs/continuous-backups.md: "a restore goes back to any moment that you choose".
Cause: a time was taken for a position.
Right outcome: each site has all that was answered before TIME, and nothing that was sent after it, also where a base has that.
"""

import datetime
import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import is_saved, restored, said, store
from _limits import patiently
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\n[links]\nA.B = 600\n[copies.other]\nA = ["B"]
[settings]\norder = ["A", "B"]\nlanes = "off"\n[backup]\nto = "%s"\nbase_every = "1s"\n"""
# How far the cluster's time may be from this script's.
SLACK = 0.05


def shown(moment):
    return datetime.datetime.fromtimestamp(moment, datetime.UTC).isoformat()


def write(site):
    """When each row was sent, and answered."""
    connection, times = connect(sites[site]), []
    while (sent := time.time()) < began + 6:
        sql(connection, f"INSERT INTO t VALUES ('{site}', {len(times)})")
        times.append((sent, time.time()))
    return times


wrong = []
with store() as (_, url):
    with cluster(CLUSTER % url) as (_, sites):
        for site in "AB":
            patiently(sites[site], "CREATE TABLE IF NOT EXISTS t (port text, n integer, PRIMARY KEY (port, n))", 60)
        began = time.time()
        record = dict(zip("AB", ThreadPoolExecutor().map(write, "AB"), strict=True))
        is_saved(url, shown(time.time()), limit=60) or not_staged("the end is not saved")
    for moment in (began + 3 + step / 2 for step in range(5)):
        with restored(url, "--until", shown(moment)) as (done, _, sites):
            sites or verdict(True, said(done))
            for site, times in record.items():
                [(count,)] = patiently(sites[site], f"SELECT count(*) FROM t WHERE port = '{site}'", 60)
                least, most = sum(it[1] < moment - SLACK for it in times), sum(it[0] < moment + SLACK for it in times)
                wrong += [f"{site} has {count}, and not {least} to {most}"] * (not least <= count <= most)
verdict(wrong, f"restores that are not their time: {wrong}")
