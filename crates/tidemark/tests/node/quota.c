/* Preloaded into a node, this stands in for a disk quota, which a test has no right to set.
 * While the file `quota-exceeded` is in the node's working folder, no file of its store can be written. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int file, const void *bytes, size_t count) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (access("quota-exceeded", F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store-")) {
        errno = EDQUOT;
        return -1;
    }
    return syscall(SYS_write, file, bytes, count);
}
