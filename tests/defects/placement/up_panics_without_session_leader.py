"""`tidemark up` panics where the session's id is 0, as it is under a container's or a small virtual machine's first process.

It asked `rustix` for a new node's session, and that takes every id to be positive.
"""
import os, subprocess, sys
from common import cluster, connect, not_staged, sql, verdict

if os.getsid(0) != 0:
    # In a new namespace of process ids, the session's leader has no id.
    unshare = ["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--pid", "--fork", "--kill-child", "--mount-proc"]
    if "--inside" in sys.argv or subprocess.run([*unshare, "true"], capture_output=True).returncode:
        not_staged("a namespace of process ids cannot be made here")
    os.execvp("unshare", [*unshare, sys.executable, "-B", __file__, "--inside"])

try:
    with cluster("[sites]\nA = 3\n", "--memory", "128") as (_, sites):
        answer = sql(connect(sites["A"]), "SELECT 1")
except subprocess.CalledProcessError as error:
    verdict(True, f"up failed: {error.stderr.decode().split()[:16]}")
verdict(answer != [(1,)], f"the cluster started, and answered {answer}")
