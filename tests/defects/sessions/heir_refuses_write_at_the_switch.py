"""For a moment in a handover, the heir's own clients get 42501 for the writes that it has been forwarding to the retiring port.

Class: progress
Promise: docs/forwarding.md: while the rows are passing to an heir, the client gets 55T02.
Cause: the heir's placement names it as the writer before it may write, and that is taken for a missing line in [accepts_writes].
Right outcome: no 42501.
"""

import collections
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from _limits import must, patiently
from defaults import attempt, cluster, connect, verdict

CLUSTER = """
sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 60, C = 30 }, B = { C = 40 } }
copies.jobs = { A = ["B", "C"], B = ["C"] }
accepts_writes."*" = ["*"]
"""
has_ended, numbers = threading.Event(), itertools.count()


def keep_writing():
    connection, outcomes = connect(sites["A"]), []
    while not has_ended.wait(0.005):
        outcomes.append(attempt(connection, f"INSERT INTO jobs VALUES ('C', {next(numbers)})"))
    return outcomes


with cluster(CLUSTER) as (folder, sites), ThreadPoolExecutor(16) as pool:
    patiently(sites["A"], "CREATE TABLE jobs (port text, k int, PRIMARY KEY (port, k))")
    writers = [pool.submit(keep_writing) for _ in range(16)]
    try:
        must(folder, "retire", "C", "--heir", "A", "--yes")
    finally:
        has_ended.set()
    counts = collections.Counter(outcome for it in writers for outcome in it.result())
verdict("42501" in counts, f"the writes got {dict(counts)}")
