/* The library as a guest in somebody's process: its signals, its memory, and the ends of its threads and of itself. */
#include "check.h"
#include <dirent.h>
#include <holdfast/collections.h>
#include <signal.h>
#include <sys/resource.h>

static hf_collection queue;

static hf_status create_queue(hf_section *section, void *unused) {
  (void)unused;
  return hf_queue_create(section, 8, 4, &queue);
}

/* All that draws a random number or keeps something for its thread. */
static hf_status use_everything(hf_section *section, void *unused) {
  uint64_t job = 7, priority;
  hf_addr small, large;
  bool found;
  (void)unused;
  TRY(hf_alloc(section, 24, 0, &small));
  TRY(hf_alloc(section, MIB, 0, &large));
  TRY(hf_free(section, small));
  TRY(hf_free(section, large));
  TRY(hf_queue_push(section, &queue, 1, &job, sizeof job));
  TRY(hf_queue_pop(section, &queue, 0, &priority, &job, sizeof job, &found));
  CHECK(found && job == 7);
  return HF_OK;
}

static void work(void) {
  hf_space *another;
  hf_section *section;
  OK(hf_run(space, 0, use_everything, NULL));
  IS(HF_INVALID, hf_begin(space, 99, &section));
  CHECK(strstr(hf_last_error(), "flags"));
  OK(hf_attach(cluster_file, &another));
  OK(hf_run(another, 0, use_everything, NULL));
  hf_detach(another);
}

static pthread_key_t key;
static size_t destructors_run;

/* It comes back in each round of destructors, so that in the last it runs after all of the library's. */
static void last_words(void *rounds_left) {
  work();
  ++destructors_run;
  pthread_setspecific(key, (void *)((size_t)rounds_left - 1));
}

static void *work_and_end(void *unused) {
  work();
  pthread_setspecific(key, (void *)3);
  return unused;
}

static void sections_run_as_a_thread_ends(void) {
  OK(hf_run(space, 0, create_queue, NULL));
  CHECK(pthread_key_create(&key, last_words) == 0);
  in_threads(1, work_and_end);
  CHECK(destructors_run == 3);
}

static void work_at_exit(void) {
  work();
  hf_detach(space);
  _exit(0);
}

static void sections_run_at_exit(void) {
  OK(hf_run(space, 0, create_queue, NULL));
  work();
  atexit(work_at_exit);
  exit(1);
}

static int blocks(const char *thread, int signal) {
  char path[300], line[200];
  unsigned long long mask = 0;
  snprintf(path, sizeof path, "/proc/self/task/%s/status", thread);
  FILE *status = fopen(path, "r");
  CHECK(status);
  while (fgets(line, sizeof line, status)) sscanf(line, "SigBlk: %llx", &mask);
  fclose(status);
  return mask >> (signal - 1) & 1;
}

static void signals_are_left_to_the_program(void) {
  size_t others = 0;
  DIR *threads = opendir("/proc/self/task");
  for (struct dirent *thread; (thread = readdir(threads));) {
    if (thread->d_name[0] == '.') continue;
    const int is_ours = atoi(thread->d_name) == getpid();
    CHECK(blocks(thread->d_name, SIGINT) == !is_ours && blocks(thread->d_name, SIGRTMAX) == !is_ours);
    CHECK(!blocks(thread->d_name, SIGSEGV));
    others += !is_ours;
  }
  closedir(threads);
  CHECK(others > 0);

  sigset_t wanted;
  int got;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &wanted, NULL);
  kill(getpid(), SIGTERM);
  fresh(8);
  CHECK(sigwait(&wanted, &got) == 0 && got == SIGTERM);
}

static void a_section_that_outgrows_the_process_is_refused(void) {
  static const char bytes[1 << 20] = {1};
  const hf_addr block = fresh(512 * MIB);
  struct rlimit before;
  getrlimit(RLIMIT_DATA, &before);
  CHECK(setrlimit(RLIMIT_DATA, &(struct rlimit){200 * MIB, before.rlim_max}) == 0);
  hf_section *section = begin(0);
  hf_status status = HF_OK;
  for (size_t at = 0; at < 512 * MIB && status == HF_OK; at += MIB) status = hf_write(section, block + at, bytes, MIB);
  IS(HF_INVALID, status);
  CHECK(strstr(hf_last_error(), "no memory"));
  hf_end(section);
  poke(block + 8, 5);
  CHECK(peek(block) == 0 && peek(block + 8) == 5);
  setrlimit(RLIMIT_DATA, &before);
}

static bool survived;

static hf_status reach_a_cancellation_point(hf_section *section, void *unused) {
  pthread_testcancel();
  return use_everything(section, unused);
}

static void visit_block(hf_addr addr, size_t len, void *count) {
  pthread_testcancel();
  count_one(addr, len, count);
}

static void visit_root(const char *name, hf_addr addr, void *count) { visit_block(addr, strlen(name), count); }

static void visit_entries(const void *entries, size_t len, void *count) { visit_block(entries != NULL, len, count); }

static hf_status visit_everything(hf_section *section, void *unused) {
  size_t blocks = 0, roots = 0, walks = 0;
  (void)unused;
  TRY(hf_root_set(section, "visited", queue.addr));
  TRY(hf_each_allocation(section, visit_block, &blocks));
  TRY(hf_each_root(section, visit_root, &roots));
  TRY(hf_queue_walk(section, &queue, 8, visit_entries, &walks));
  CHECK(blocks > 0 && roots > 0 && walks > 0);
  return HF_OK;
}

static void *work_while_cancelled(void *word) {
  const hf_addr addr = *(hf_addr *)word;
  pthread_cancel(pthread_self());
  for (int round = 0; round < 20; ++round) {
    hf_section *section = begin(0);
    put(section, addr, get(section, addr) + 1);
    commit_and_end(section);
    section = begin(0);
    get(section, addr);
    hf_end(section);
  }
  work();
  OK(hf_run(space, 0, reach_a_cancellation_point, NULL));
  hf_section *section = begin(0);
  hf_status status;
  while ((status = visit_everything(section, NULL)) == HF_CONFLICT || status == HF_FENCED) OK(hf_retry(section));
  OK(status);
  hf_end(section);
  survived = true;
  pthread_testcancel();
  return NULL;
}

static void a_thread_is_cancelled_only_between_calls(void) {
  hf_addr word = fresh(8);
  pthread_t thread;
  void *result;
  OK(hf_run(space, 0, create_queue, NULL));
  CHECK(pthread_create(&thread, NULL, work_while_cancelled, &word) == 0 && pthread_join(thread, &result) == 0);
  CHECK(result == PTHREAD_CANCELED && survived && peek(word) == 20);
}

MAIN(CASE(a_section_that_outgrows_the_process_is_refused), CASE(signals_are_left_to_the_program),
     CASE(a_thread_is_cancelled_only_between_calls),
     CASE(sections_run_as_a_thread_ends), CASE(sections_run_at_exit))
