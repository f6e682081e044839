"""Shifts the wall clocks of one port's nodes. It needs a C compiler."""

import subprocess

SHIM = """
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int shift;
__attribute__((constructor)) static void begin(int count, char **words) {
    for (int i = 1; i + 1 < count; i++) if (!strcmp(words[i], "--name") && words[i + 1][0] == PORT) shift = SECONDS;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += shift;
    return result;
}
"""


def library(folder, port, seconds):
    """For LD_PRELOAD. The port's name is one letter."""
    words = ["cc", "-shared", "-fPIC", f"-DPORT='{port}'", f"-DSECONDS={seconds}", "-o", f"{folder}/shift.so", "-xc", "-"]
    subprocess.run(words, input=SHIM, text=True, check=True)
    return f"{folder}/shift.so"
