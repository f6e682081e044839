"""One hung disk stops a site of three, if its node was stopped gracefully and the leader of that time has crashed since.

Class: hang
Promise: docs/failures.md: "One slow or hung disk does not stop its site." Its limits admit this one case, but the known issues
no longer list it.
Cause: the crashed leader's new process waits until the stopped node has saved its claim or deleted its file `stopped`
(crates/consensus/src/restart.rs, crates/store/src/log/stop.rs). A hung disk can do neither.
Right outcome: the two sound nodes take a write within 20 s. In any case the site must go on, with all its rows, once the disk
answers. In the control that node is killed and not stopped, and its disk hangs at the same point. It needs a C compiler, for a
library that holds one process's syncs.
"""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
from defaults import cluster, connect, connect_node, is_alive, leader, not_staged, seconds_until_write, sql, tidemark, verdict

SHIM = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access(getenv("HUNG"), F_OK)) usleep(20000); }
int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }
ssize_t pwrite64(int fd, const void *data, size_t size, off64_t at) { hang(); return syscall(SYS_pwrite64, fd, data, size, at); }
"""
WRITE = "SET statement_timeout = '3s'; INSERT INTO notes VALUES (9) ON CONFLICT DO NOTHING"


def stage(how):
    with cluster("[sites]\nA = 3\n", "--memory", "128") as (folder, sites):
        site, shim, hung = sites["A"], f"{folder}/../hang.so", f"{folder}/../hung"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True)
        sql(connect(site), "CREATE TABLE notes (id int PRIMARY KEY)")
        for number, node in enumerate(site["nodes"]):
            sql(connect_node(site, node), f"INSERT INTO notes VALUES ({number})")
        keeper = leader(folder, "A", site["nodes"])
        stopped, third = (node for node in site["nodes"] if node is not keeper)
        for node, number in (stopped, how), (keeper, signal.SIGKILL):
            os.kill(node["pid"], number)
            while is_alive(node):
                time.sleep(0.05)
        tidemark(
            folder, "fault", "start", stopped["name"], env=os.environ | {"LD_PRELOAD": shim, "HUNG": hung}
        ).check_returncode()
        time.sleep(3)
        open(hung, "w").close()
        try:
            tidemark(folder, "fault", "start", keeper["name"]).check_returncode()
            sound = {"dsn": psycopg2.extensions.make_dsn(site["dsn"], host=third["host"], port=third["port"])}
            took = seconds_until_write(sound, WRITE, 20)
        finally:
            os.remove(hung)
        if seconds_until_write(sound, WRITE, 40) is None:
            verdict(True, "the site did not go on once the disk answered")
        return took, sql(connect(sound), "SET tidemark.max_lag = 0; SELECT count(*) FROM notes")[0][0]


control, (took, rows) = ThreadPoolExecutor().map(stage, [signal.SIGKILL, signal.SIGTERM])
if control[0] is None:
    not_staged("the control took no write either")
verdict(
    took is None or rows != 4,
    f"{'no write for 20 s' if took is None else f'a write after {took} s'} beside one hung disk, and {rows} of 4 rows afterwards; after a crash of that node, a write after {control[0]} s",
)
