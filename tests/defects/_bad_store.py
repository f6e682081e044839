"""Restarts nodes with a library that holds up the use of their stores' files, and leaves their logs alone. It needs a C compiler."""

import os
import subprocess
from pathlib import Path

from defaults import restart_with

SHIM = """
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int strikes(const char *fault, int fd) {
    char link[64], path[4096] = {0};
    if (access(getenv(fault), F_OK)) return 0;
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && (strstr(path, ".sst") || strstr(path, "MANIFEST"));
}
static void hang(int fd) { while (strikes("WRITES_HANG", fd)) usleep(20000); }
int fsync(int fd) { hang(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(fd); return syscall(SYS_fdatasync, fd); }
ssize_t write(int fd, const void *data, size_t size) { hang(fd); return syscall(SYS_write, fd, data, size); }
ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
    if (strikes("READS_ARE_SLOW", fd)) usleep(250000);
    return syscall(SYS_pread64, fd, data, size, at);
}
ssize_t pread(int fd, void *data, size_t size, off_t at) { return pread64(fd, data, size, at); }
"""


def restart_on_bad_store(folder, site, node):
    """Returns two paths. While the first exists its store's writes hang, and while the second does each read takes 250 ms."""
    beside = Path(folder).parent
    shim, hung, slow = beside / "bad_store.so", beside / f"{node['name']}-hung", beside / f"{node['name']}-slow"
    if not shim.exists():
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(shim), WRITES_HANG=str(hung), READS_ARE_SLOW=str(slow))
    restart_with(folder, site, node)
    del os.environ["LD_PRELOAD"]
    return hung, slow
