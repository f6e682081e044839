"""watcher.py LOG SECONDS_MAX IDLE_CORES COMMAND...: runs it, and prints its exit code, seconds and CPU seconds.

Most of a test's work is done by nodes that it starts detached. They count only because this process adopts them.
"""

import ctypes
import os
import signal
import sys
import time

PR_SET_CHILD_SUBREAPER = 36
SECONDS_TO_STOP = 10


def stop(number, _frame):
    global is_stopping
    if number == signal.SIGALRM and not is_stopping:
        os.write(log, f"\nIt was stopped after {seconds_max} s.\n".encode())
    os.killpg(child, signal.SIGKILL if is_stopping else signal.SIGTERM)
    is_stopping = True
    signal.alarm(SECONDS_TO_STOP)


path, seconds_max, idle_cores, *command = sys.argv[1:]
ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))
if idle_cores:
    os.sched_setaffinity(0, map(int, idle_cores.split(",")))
    os.nice(19)
log = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND, 0o644)
began, is_stopping = time.monotonic(), False
child = os.posix_spawnp(
    command[0],
    command,
    os.environ,
    file_actions=[(os.POSIX_SPAWN_DUP2, log, 1), (os.POSIX_SPAWN_DUP2, log, 2)],
    setpgroup=0,
    setsigdef=[signal.SIGINT, signal.SIGQUIT, signal.SIGPIPE, signal.SIGXFSZ],
)
for number in (signal.SIGALRM, signal.SIGINT, signal.SIGTERM):
    signal.signal(number, stop)
signal.alarm(int(seconds_max))
while (ended := os.wait())[0] != child:
    pass
signal.alarm(0)
used = os.times()
code = 124 if is_stopping else os.waitstatus_to_exitcode(ended[1])
print(code, time.monotonic() - began, used.children_user + used.children_system)
