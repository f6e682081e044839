// Preload this, and each sync and synchronous write of a node waits for as long as the file $HUNG_FOLDER/NODE exists.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static char file[4096];

__attribute__((constructor)) static void begin(int count, char **words) {
    for (int i = 2; i + 1 < count; i++) {
        if (!strcmp(words[i], "--name")) snprintf(file, sizeof file, "%s/%s", getenv("HUNG_FOLDER"), words[i + 1]);
    }
}

static void hang(void) {
    while (*file && !access(file, F_OK)) usleep(2000);
}

int fsync(int descriptor) { return hang(), syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return hang(), syscall(SYS_fdatasync, descriptor); }

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off64_t offset) {
    if (*file && fcntl(descriptor, F_GETFL) & O_DSYNC) hang();
    return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}
