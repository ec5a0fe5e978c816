/* Calls on a busy line, in a process that cannot start an executor's first thread, or its second. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <sys/prctl.h>
#include <time.h>

#include "check.h"

enum { CALLERS = 18, REFUSALS = 3, CROWD = 80 };

/* The name of the threads that may start no other. */
static const char *barren;
static atomic_int refusals, calls, calls_sent;
static atomic_bool has_last_sent, has_outlasted_timeout;
static hf_space *crowd[CROWD];
static hf_addr counter;

/* It stands for a limit on threads, which would not bind root. */
int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*work)(void *), void *arg) {
  char name[16] = "";
  prctl(PR_GET_NAME, name);
  if (barren && strcmp(name, barren) == 0) {
    ++refusals;
    return EAGAIN;
  }
  __typeof__(pthread_create) *real;
  *(void **)&real = dlsym(RTLD_NEXT, "pthread_create");
  return real(thread, attributes, work, arg);
}

static hf_status count(hf_section *section, const void *input, size_t input_len, void *output, void *unused) {
  (void)input, (void)input_len, (void)unused;
  TRY(hf_read(section, counter, output, 8));
  return hf_write(section, counter, &(int64_t){*(int64_t *)output + 1}, 8);
}

static void *keep_calling(void *unused) {
  int64_t earlier;
  prctl(PR_SET_NAME, "caller");
  for (; refusals < REFUSALS; ++calls) OK(hf_call(space, "count", counter, NULL, 0, &earlier));
  return unused;
}

/* Each is a compute node of its own. To ask them all in turn takes a home 16 s, and the timeout is 10 s.
 * The last to be asked is no "caller", so where only those are barren, it can start an executor. */
static void *call_in_a_crowd(void *nth) {
  hf_space *own = crowd[(size_t)nth];
  hf_statistics stats = {0};
  int64_t earlier;
  const bool is_last = (size_t)nth == CROWD - 1;
  if (!is_last) prctl(PR_SET_NAME, "caller");
  for (; calls_sent < CROWD || !has_last_sent; ++calls) {
    const uint64_t sent_before = stats.calls_sent;
    const time_t began = time(NULL);
    OK(hf_call(own, "count", counter, NULL, 0, &earlier));
    if (time(NULL) - began >= 10) has_outlasted_timeout = true;
    OK(hf_stats(own, &stats, sizeof stats));
    calls_sent += stats.calls_sent > sent_before;
    if (is_last && stats.calls_sent > 0) has_last_sent = true;
  }
  return NULL;
}

static void be_a_crowd(const char *file) {
  for (size_t nth = 0; nth < CROWD; ++nth) {
    OK(hf_attach(file, &crowd[nth]));
    OK(hf_define_shared(crowd[nth], "count", count, 8, NULL, NULL, 0));
  }
  in_threads(CROWD, call_in_a_crowd);
  for (size_t nth = 0; nth < CROWD; ++nth) hf_detach(crowd[nth]);
}

static hf_status verify(hf_section *section, void *unused) {
  int64_t counted;
  (void)unused;
  TRY(hf_read(section, counter, &counted, 8));
  CHECK(counted == calls);
  return HF_OK;
}

/* The arguments are a cluster file, that name, and perhaps "crowd". */
int main(int argc, char **argv) {
  CHECK(argc == 3 || argc == 4);
  barren = argv[2];
  OK(hf_attach(argv[1], &space));
  OK(hf_define_shared(space, "count", count, 8, NULL, NULL, 0));
  counter = fresh(4 * KIB);
  if (argc == 4) be_a_crowd(argv[1]);
  else in_threads(CALLERS, keep_calling);
  OK(hf_run(space, HF_READ_ONLY, verify, NULL));
  CHECK(!has_outlasted_timeout);
  hf_detach(space);
  return 0;
}
