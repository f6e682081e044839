#!/usr/bin/python3
"""A node whose disk fills just as it opens a snapshot stops, and stays down when there is room again.

`DataFolder::replace_store` (crates/store/src/folder.rs) took any error after the rename for a failed disk. docs/deploying.md says that a
node whose disk fills "goes on when there is room". A preloaded library (built here with cc) lets no file of the node's second store grow.
"""
import os, subprocess, tempfile, time
from common import attempt, cluster, connect, connect_node, not_staged, restart_with, sql, status, tidemark, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int file, const void *bytes, size_t count) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (!access(TMP "/full", F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/A-3/store-2/"))
        return close(creat(TMP "/refused", 0600)), errno = ENOSPC, -1;
    return syscall(SYS_write, file, bytes, count);
}
"""

with tempfile.TemporaryDirectory() as tmp:
    subprocess.run(["cc", "-shared", "-fPIC", f'-DTMP="{tmp}"', "-o", f"{tmp}/shim.so", "-xc", "-"], input=SHIM, text=True, check=True)
    os.environ["LD_PRELOAD"] = f"{tmp}/shim.so"
    with cluster("[sites]\nA = 3\n", "--memory", "128") as (folder, sites):
        site, node = sites["A"], sites["A"]["nodes"][2]
        for other in site["nodes"][:2]:
            restart_with(folder, site, other, "--log-kept-mib", "1")
        sql(connect(site), "CREATE TABLE t (port text, k int, v text, PRIMARY KEY (port, k))")
        tidemark(folder, "fault", "kill", "A-3").check_returncode()
        logs = lambda end: [other[end] for other in status(folder, "A")["nodes"][:2]]
        missed = max(logs("log_last")) + 1
        connection, rows, deadline = connect_node(site, site["nodes"][0]), 0, time.monotonic() + 120
        while min(logs("log_first")) <= missed and time.monotonic() < deadline:
            insert = f"INSERT INTO t VALUES ('A', {rows}, repeat('x', 300000)) ON CONFLICT DO NOTHING"
            rows += not isinstance(attempt(connection, insert), str)
        open(f"{tmp}/full", "w").close()
        tidemark(folder, "fault", "start", "A-3")
        while not os.path.exists(f"{tmp}/refused"):
            if time.monotonic() > deadline:
                not_staged("the node opened no snapshot")
            time.sleep(0.1)
        time.sleep(2)
        os.remove(f"{tmp}/full")
        if "stopping" in (log := open(node["log"]).read()):
            verdict(True, log.splitlines()[-1])
        found, deadline = None, time.monotonic() + 60
        while found != [(rows,)] and time.monotonic() < deadline:
            found = attempt(connect_node(site, node, 60), "SELECT count(*) FROM t")
            time.sleep(0.2)
        verdict(found != [(rows,)], f"once there is room, the node has {found} of {rows} rows")
