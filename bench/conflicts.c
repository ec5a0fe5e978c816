/* What the counts for `holdfast conflicts` cost a commit, in its thread's CPU time. Sections under one name are seldom sampled, and
 * under thousands of names nearly always. So the difference is the most that sampling can cost.
 *
 *   gcc -O2 bench/conflicts.c $(pkg-config --cflags --libs holdfast) -o conflicts
 *   ./conflicts holdfast-local/cluster.toml */
#include <holdfast.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { THREADS = 32, SECTIONS = 250, LINES = 8, ROUNDS = 3 };

typedef struct { hf_addr block; int names, next_name; double cpu_us; } worker;
static hf_space *space;

static void check(hf_status status) {
  if (status != HF_OK) fprintf(stderr, "%s\n", hf_last_error()), exit(1);
}

static hf_status allocate(hf_section *section, void *it) { return hf_alloc(section, HF_PAGE_SIZE, 0, &((worker *)it)->block); }

static hf_status update(hf_section *section, void *arg) {
  worker *it = arg;
  char name[16];
  snprintf(name, sizeof name, "%d", it->next_name++ % (it->names ? it->names : 1));
  hf_status status = it->names ? hf_set_name(section, name) : HF_OK;
  for (int line = 0; line < LINES && status == HF_OK; ++line) status = hf_add(section, it->block + 512 * line, 1);
  return status;
}

static hf_status verify_and_free(hf_section *section, void *arg) {
  const worker *it = arg;
  int64_t count;
  const hf_status status = hf_read(section, it->block, &count, sizeof count);
  if (status == HF_OK && count != 3 * ROUNDS * SECTIONS) puts("NOT VERIFIED: an update was lost"), exit(1);
  return status == HF_OK ? hf_free(section, it->block) : status;
}

static double thread_cpu_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void *work(void *it) {
  const double began = thread_cpu_us();
  for (int nth = 0; nth < SECTIONS; ++nth) check(hf_run(space, 0, update, it));
  ((worker *)it)->cpu_us = thread_cpu_us() - began;
  return NULL;
}

static double us_per_commit(worker *workers, int names) {
  pthread_t threads[THREADS];
  double sum = 0;
  for (int nth = 0; nth < THREADS; ++nth) {
    workers[nth].names = names;
    workers[nth].next_name = nth * SECTIONS;
    if (pthread_create(&threads[nth], NULL, work, &workers[nth])) exit(1);
  }
  for (int nth = 0; nth < THREADS; ++nth) {
    pthread_join(threads[nth], NULL);
    sum += workers[nth].cpu_us;
  }
  return sum / (THREADS * SECTIONS);
}

int main(int argc, char **argv) {
  static worker workers[THREADS];
  if (argc != 2) return fputs("usage: conflicts CLUSTER_FILE\n", stderr), 2;
  check(hf_attach(argv[1], &space));
  for (int nth = 0; nth < THREADS; ++nth) check(hf_run(space, 0, allocate, &workers[nth]));
  for (int round = 0; round < ROUNDS; ++round) {
    printf("us a commit: %.1f by its place,", us_per_commit(workers, 0));
    printf(" %.1f under one name,", us_per_commit(workers, 1));
    printf(" %.1f under %d names\n", us_per_commit(workers, THREADS * SECTIONS), THREADS * SECTIONS);
  }
  for (int nth = 0; nth < THREADS; ++nth) check(hf_run(space, 0, verify_and_free, &workers[nth]));
  puts("verified");
}
