// Preload this, and each sync and synchronous write of a node whose name starts with $SLOW_SITE takes 100 ms more, while the file $SLOW_FILE exists.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char *file;

__attribute__((constructor)) static void begin(int count, char **words) {
    const char *site = getenv("SLOW_SITE");
    for (int i = 2; site && i + 1 < count; i++) {
        if (!strcmp(words[i], "--name") && !strncmp(words[i + 1], site, strlen(site))) file = getenv("SLOW_FILE");
    }
}

static void delay(void) {
    if (file && !access(file, F_OK)) usleep(100000);
}

int fsync(int descriptor) { return delay(), syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return delay(), syscall(SYS_fdatasync, descriptor); }

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off64_t offset) {
    if (file && fcntl(descriptor, F_GETFL) & O_DSYNC) delay();
    return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}
