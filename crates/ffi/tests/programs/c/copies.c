/* Attaches, and is then copied as a snapshot of its machine would copy it: the copies have its memory and its I/O thread,
 * descriptors of their own, and connections that have been closed. The original ends. Each copy waits, then counts up two
 * words of its own together, and prints a line if they hold just what it was told.
 * usage: copies CLUSTER_FILE SECONDS_ASLEEP */
#define _GNU_SOURCE
#include "check.h"

#include <inttypes.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/stat.h>

#define COPIES 2
#define COMMITS 500
#define STRIPE (64 * KIB)

static atomic_bool is_snapshot_due;
static int asleep_s;
static int64_t copy;

static hf_addr own_word(int half) { return HF_SPACE_BASE + half * STRIPE + copy * HF_PAGE_SIZE; }

/* Each word has its owner's number in its top half, so bytes that were meant for another copy can be told. */
static hf_status count_up(hf_section *section, void *unused) {
  (void)unused;
  for (int half = 0; half < 2; half++) {
    int64_t value;
    TRY(hf_read(section, own_word(half), &value, sizeof value));
    CHECK(value == 0 || value >> 32 == copy);
    value = copy << 32 | ((value & 0xffffffff) + 1);
    TRY(hf_write(section, own_word(half), &value, sizeof value));
  }
  return HF_OK;
}

static void *work(void *unused) {
  (void)unused;
  /* Nobody else would end a copy that hangs, and the I/O thread has blocked the signal. */
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, NULL);
  alarm(120);
  int64_t acknowledged = 0, unknown = 0;
  while (acknowledged < COMMITS) {
    const hf_status status = hf_run(space, 0, count_up, NULL);
    acknowledged += status == HF_OK;
    unknown += status == HF_UNKNOWN;
    usleep(copy * 1000);
  }
  const int64_t count = peek(own_word(0)) - (copy << 32);
  CHECK(peek(own_word(0)) == peek(own_word(1)));
  CHECK(acknowledged <= count && count <= acknowledged + unknown);
  puts("its count is right");
  fflush(stdout);
  _exit(0);
}

static void replace(int fd, int with) { CHECK(with >= 0 && dup2(with, fd) == fd && close(with) == 0); }

/* Shares nothing with the original any more: a new epoll, which watches a new eventfd and sockets that are at their end. */
static void renew_descriptors(int poller, char *watched) {
  replace(poller, epoll_create1(0));
  for (char *line = watched; (line = strstr(line, "tfd:")); line++) {
    int fd, pair[2];
    unsigned events;
    uint64_t data;
    struct stat about;
    CHECK(sscanf(line, "tfd: %d events: %x data: %" SCNx64, &fd, &events, &data) == 3 && fstat(fd, &about) == 0);
    if (S_ISSOCK(about.st_mode)) {
      CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair) == 0 && close(pair[1]) == 0);
      replace(fd, pair[0]);
    } else {
      replace(fd, eventfd(0, EFD_NONBLOCK));
    }
    CHECK(epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){events, {.u64 = data}}) == 0);
  }
}

/* The library's I/O thread waits here. It forks, since only the thread that does so is copied.
 * A snapshot runs no pthread_atfork handlers, and nor does _Fork. */
int epoll_wait(int poller, struct epoll_event *events, int most, int timeout_ms) {
  if (atomic_exchange(&is_snapshot_due, 0)) {
    static char path[64], watched[1 << 14];
    sprintf(path, "/proc/self/fdinfo/%d", poller);
    FILE *file = fopen(path, "r");
    CHECK(file && fread(watched, 1, sizeof watched - 1, file) > 0 && fclose(file) == 0);
    for (copy = 1; copy <= COPIES && _Fork(); copy++) {}
    if (copy > COPIES) _exit(0);
    renew_descriptors(poller, watched);
    sleep(asleep_s);
    pthread_t worker;
    CHECK(pthread_create(&worker, NULL, work, NULL) == 0);
  }
  return epoll_pwait(poller, events, most, timeout_ms, NULL);
}

int main(int argc, char **argv) {
  CHECK(argc == 3);
  asleep_s = atoi(argv[2]);
  OK(hf_attach(cluster_file = argv[1], &space));
  OK(hf_run(space, 0, count_up, NULL));
  is_snapshot_due = 1;
  sleep(60);
  CHECK(!"the library waits in epoll_wait");
}
