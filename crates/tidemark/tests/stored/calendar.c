// Preload this, and the wall clock is ahead by $CALENDAR_SHIFT seconds, which may be negative.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long shift;

__attribute__((constructor)) static void begin(void) { shift = atol(getenv("CALENDAR_SHIFT")); }

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += shift;
    return result;
}
