"""Two sessions at different sites both get one exclusive advisory lock, with no notice.

A lock is a row of its own site. Migration tools guard the one schema that all sites share with such a lock.
"""

import time

from common import attempt, cluster, connect, verdict

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 40 }\n[settings]\n# The scope is the default.\n") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    first = attempt(a, "SELECT pg_try_advisory_lock(42)")
    time.sleep(1)
    second = attempt(b, "SELECT pg_try_advisory_lock(42)")
    notices = len(a.notices + b.notices)
verdict(first == second == [(True,)], f"A got {first}, B got {second}, with {notices} notices")
