// Makes any build's disk a narrow one: all the processes' writes wait in one queue, which takes NARROW_MB a second.
//
//     cc -O2 -shared -fPIC journal/trials/narrow-disk.c -o narrow.so
//     NARROW_MB=600 LD_PRELOAD=$PWD/narrow.so bench/box --dir /dev/shm
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static atomic_long *free_at;
static long mb_per_s;

__attribute__((constructor)) static void start(void) {
    int file = open("/dev/shm/narrow-disk", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, sizeof *free_at)) abort();
    free_at = mmap(0, sizeof *free_at, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    mb_per_s = atol(getenv("NARROW_MB"));
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    if (count >= 4096) {
        struct timespec time;
        clock_gettime(CLOCK_MONOTONIC, &time);
        long now = time.tv_sec * 1000000000 + time.tv_nsec, before = *free_at, done;
        do done = (before > now ? before : now) + count * 1000 / mb_per_s;
        while (!atomic_compare_exchange_weak(free_at, &before, done));
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){done / 1000000000, done % 1000000000}, 0);
    }
    return syscall(SYS_pwrite64, file, bytes, count, offset);
}
