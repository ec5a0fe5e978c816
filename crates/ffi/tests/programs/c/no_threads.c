/* Calls on a busy line, in a process that cannot start an executor's first thread, or its second. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <sys/prctl.h>

#include "check.h"

enum { CALLERS = 18, REFUSALS = 3 };

/* The name of the threads that may start no other. */
static const char *barren;
static atomic_int refusals, calls;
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

static hf_status verify(hf_section *section, void *unused) {
  int64_t counted;
  (void)unused;
  TRY(hf_read(section, counter, &counted, 8));
  CHECK(counted == calls);
  return HF_OK;
}

/* The arguments are a cluster file, and that name. */
int main(int argc, char **argv) {
  CHECK(argc == 3);
  barren = argv[2];
  OK(hf_attach(argv[1], &space));
  OK(hf_define(space, "count", count, 8, NULL));
  counter = fresh(4 * KIB);
  in_threads(CALLERS, keep_calling);
  OK(hf_run(space, HF_READ_ONLY, verify, NULL));
  hf_detach(space);
  return 0;
}
