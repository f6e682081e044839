"""An index on 5,000 rows builds nothing until an earlier one on another, large table is finished.

Class: promise
Promise: a small job never waits behind a large one. At a busy port an index on 8.6 million rows takes over an hour and a half.
Cause: crates/front/src/index_builder.rs, `build_indexes`: it leaves its loop at the first index whose turn has ended.
Right outcome: the small index is ready while the large one is still being built, about as soon as it is alone.
"""

import time

from defaults import cluster, connect, not_staged, sql, verdict


def seconds_to_build(session, name):
    began = time.monotonic()
    sql(session, f"CREATE INDEX {name} ON small (v)")
    while state(session, name) != "ready" and time.monotonic() < began + 120:
        time.sleep(0.1)
    return time.monotonic() - began


def state(session, name):
    return sql(session, f"SELECT state FROM tidemark.indexes WHERE index_name = '{name}'")[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    session = connect(sites["A"])
    sql(session, "CREATE TABLE large (id int PRIMARY KEY, v text); CREATE TABLE small (id int PRIMARY KEY, v text)")
    sql(session, "INSERT INTO small SELECT n, md5(n::text) FROM generate_series(1, 5000) n")
    for first in range(0, 1_500_000, 50_000):
        sql(session, f"INSERT INTO large SELECT n, md5(n::text) FROM generate_series({first}, {first + 49_999}) n")
    alone = seconds_to_build(session, "control")
    sql(session, "CREATE INDEX by_v ON large (v)")
    state(session, "by_v") == "building" or not_staged("the large index was too quick")
    beside = seconds_to_build(session, "second")
    verdict(
        state(session, "by_v") == "ready", f"the small index took {beside:.1f} s beside the large one, and {alone:.1f} s alone"
    )
