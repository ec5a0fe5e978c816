/* Gives one process a slow or failing disk and clocks of its own, without touching the machine's.
 *
 * It is preloaded, and reads its settings from the file named by HOLDFAST_SHIM, which the test rewrites while the
 * process runs. It counts the calls that it affected, so that a fault which reached nothing fails the run. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* In the order of `Knob` in shim.rs. */
struct knobs {
  int64_t flush_delay_ms, failing_flushes, wall_shift_s, monotonic_shift_s, failing_reads, good_read_bytes, affected_calls;
};

static struct knobs no_faults;
static volatile struct knobs *knobs = &no_faults;

/* The C library's own function. Looked up on first use, which can come before the constructor below. */
#define REAL(name)                                                                                             \
  ({                                                                                                           \
    static __typeof__(name) *real;                                                                             \
    if (!real) real = dlsym(RTLD_NEXT, #name);                                                                 \
    real;                                                                                                      \
  })

__attribute__((constructor)) static void map_knobs(void) {
  const char *path = getenv("HOLDFAST_SHIM");
  int file = path ? open(path, O_RDWR) : -1;
  void *mapped = mmap(NULL, sizeof(struct knobs), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) abort();
  close(file);
  knobs = mapped;
}

static void count(void) { __atomic_fetch_add(&knobs->affected_calls, 1, __ATOMIC_RELAXED); }

static int flush(int (*real)(int), int file) {
  if (knobs->failing_flushes) {
    count();
    errno = EIO;
    return -1;
  }
  if (knobs->flush_delay_ms) count();
  for (int64_t waited_ms = 0; waited_ms < knobs->flush_delay_ms; waited_ms += 10) usleep(10000);
  return real(file);
}

int fsync(int file) { return flush(REAL(fsync), file); }
int fdatasync(int file) { return flush(REAL(fdatasync), file); }

/* A node reads its log and checkpoints with this, and nothing else. */
ssize_t pread64(int file, void *buffer, size_t bytes, off64_t offset) {
  if (knobs->failing_reads && __atomic_sub_fetch(&knobs->good_read_bytes, bytes, __ATOMIC_RELAXED) < 0) {
    count();
    errno = EIO;
    return -1;
  }
  return REAL(pread64)(file, buffer, bytes, offset);
}

static int64_t shift_of(clockid_t clock) {
  switch (clock) {
  case CLOCK_REALTIME: case CLOCK_REALTIME_COARSE: return knobs->wall_shift_s;
  case CLOCK_MONOTONIC: case CLOCK_MONOTONIC_COARSE: case CLOCK_BOOTTIME: return knobs->monotonic_shift_s;
  default: return 0;
  }
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  int result = REAL(clock_gettime)(clock, now);
  now->tv_sec += shift_of(clock);
  return result;
}

/* A deadline that the process took from its clock, on the kernel's. One from before a jump has passed. */
static struct timespec unshifted(clockid_t clock, const struct timespec *deadline) {
  struct timespec real = {deadline->tv_sec - shift_of(clock), deadline->tv_nsec};
  if (real.tv_sec < 0) real.tv_sec = 0;
  return real;
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
  struct timespec real = flags & TIMER_ABSTIME ? unshifted(clock, time) : *time;
  return REAL(clock_nanosleep)(clock, flags, &real, left);
}

/* Rust's timed waits are futex calls with a deadline, made through this function. */
long syscall(long number, ...) {
  long arg[6];
  va_list list;
  va_start(list, number);
  for (int i = 0; i < 6; i++) arg[i] = va_arg(list, long);
  va_end(list);
  struct timespec real;
  if (number == SYS_futex && ((int)arg[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && arg[3]) {
    real = unshifted(arg[1] & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC, (void *)arg[3]);
    arg[3] = (long)&real;
  }
  return REAL(syscall)(number, arg[0], arg[1], arg[2], arg[3], arg[4], arg[5]);
}
