// Preload this, and the clocks of every `tidemark node` are ahead by the seconds that the file $CLOCK_FILE has, as 8 bytes. It may change while they run.
// A node reads its running time straight from the vDSO, so the node's own copy of that is made to jump here. Only for x86-64.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *ahead;

static int later(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec += *ahead;
    return result;
}

__attribute__((constructor)) static void begin(int count, char **words) {
    if (count < 2 || strcmp(words[1], "node")) return;
    ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY), 0);
#ifdef __x86_64__
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};  // mov rax, later; jmp rax
    void *target = later, *original = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    memcpy(jump + 2, &target, 8);
    if (pwrite(open("/proc/self/mem", O_RDWR), jump, 12, (off_t)original) != 12) abort();
#endif
}
