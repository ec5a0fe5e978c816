/* Executors that exit without detaching, by every way that runs handlers. */
#define _GNU_SOURCE
#include <err.h>
#include <error.h>

#include "crowd.h"

enum { DETACH, RETURN_FROM_MAIN, EXIT, ERRX, ERROR, ERRX_AFTER_ON_EXIT, QUICK_EXIT, SLOWLY, WAYS };
#define WAY_OUT (board->marks[0])

typedef struct { hf_addr counter, seat; } order;

/* This process's: whether a run in its executor should dawdle, whether one does, and whether the exit has destroyed what runs use. */
static bool must_dawdle, is_dawdling, is_destroyed;

static hf_status next(hf_section *section, const void *input, size_t input_len, void *output, void *arg) {
  const order *asked = input;
  ticket *got = output;
  (void)input_len, (void)arg;
  got->where = here();
  if (got->where.is_executor && LOAD(must_dawdle) && !LOAD(is_dawdling)) {
    STORE(is_dawdling, true);
    usleep(100000);
  }
  CHECK(!LOAD(is_destroyed));
  TRY(hf_read(section, asked->counter, &got->number, 8));
  TRY(hf_read(section, asked->seat, &got->earlier_calls, 8));
  TRY(hf_write(section, asked->counter, &(int64_t){got->number + 1}, 8));
  return hf_add(section, asked->seat, 1);
}

static ticket take_ticket(hf_addr seat) {
  const order asked = {board->counter, seat};
  ticket got;
  OK(hf_call(space, "next", board->counter, &asked, sizeof asked, &got));
  return got;
}

static void begin_work(void) {
  OK(hf_attach(cluster_file, &space));
  OK(hf_define_shared(space, "next", next, sizeof(ticket), NULL, NULL, 0));
}

static void do_errand(int errand) { (void)errand; }

static void destroy(void) {
  STORE(is_destroyed, true);
  usleep(300000);
}
static void destroy_on_exit(int status, void *unused) { (void)status, (void)unused, destroy(); }

/* It makes calls of its own, and lasts until it is let go. */
static void linger(void) {
  for (int round = 0; round < 3; ++round) take_and_note(own_number * THREADS);
  STORE(board->marks[2], true);
  while (!LOAD(board->marks[3])) usleep(1000);
}

static void *leave(void *way) {
  if (way == (void *)EXIT) exit(0);
  if (way == (void *)QUICK_EXIT) quick_exit(0);
  if (way == (void *)ERROR) error(256, 0, "done");
  errx(0, "done");
}

/* The handlers are younger than the executor, and the exit begins in the middle of a run. */
static void end_work(void) {
  const intptr_t way = LOAD(WAY_OUT);
  pthread_t thread;
  if (way == DETACH) return hf_detach(space);
  if (way == SLOWLY) {
    CHECK(atexit(linger) == 0);
    return;
  }
  CHECK((way == ERRX_AFTER_ON_EXIT ? on_exit(destroy_on_exit, NULL) : way == QUICK_EXIT ? at_quick_exit(destroy) : atexit(destroy)) == 0);
  STORE(must_dawdle, true);
  /* Another process may have become the executor meanwhile. */
  AWAIT(LOAD(is_dawdling) || LOAD(board->executor) != own_pid);
  if (LOAD(is_dawdling)) BUMP(board->marks[1]);
  if (way != RETURN_FROM_MAIN) CHECK(pthread_create(&thread, NULL, leave, (void *)way) == 0 && pthread_join(thread, NULL) == 0);
}

static void exit_by(int way) {
  start_crowd(3);
  STORE(WAY_OUT, way);
  while (!LOAD(board->marks[1])) {
    dismiss(find_worker(true));
    start_worker();
  }
  await_progress();
  STORE(WAY_OUT, DETACH);
}

static void by_returning(void) { exit_by(RETURN_FROM_MAIN); }
static void by_exit(void) { exit_by(EXIT); }
static void by_errx(void) { exit_by(ERRX); }
static void by_error(void) { exit_by(ERROR); }
static void by_errx_after_on_exit(void) { exit_by(ERRX_AFTER_ON_EXIT); }
static void by_quick_exit(void) { exit_by(QUICK_EXIT); }

static void slowly(void) {
  start_crowd(3);
  const int leaver = find_worker(true);
  STORE(WAY_OUT, SLOWLY);
  STORE(board->workers[leaver].must_leave, true);
  AWAIT(LOAD(board->marks[2]));
  await_progress();
  STORE(board->marks[3], true);
  dismiss(leaver);
  STORE(WAY_OUT, DETACH);
}

static void *take_tickets_here(void *thread) {
  for (int round = 0; round < 20; ++round) CHECK(!take_and_note((int)(size_t)thread).where.is_executor);
  return NULL;
}

/* For a program that has the C library ahead of ours, as one does that loads it by dlopen. */
static void unheard(void) {
  CHECK(!hf_hears_of_exit());
  in_threads(4 * THREADS, take_tickets_here);
  hf_statistics statistics;
  OK(hf_stats(space, &statistics, sizeof statistics));
  CHECK(statistics.calls_sent == 0);
}

CROWD_MAIN(CASE(by_returning), CASE(by_exit), CASE(by_errx), CASE(by_error), CASE(by_errx_after_on_exit), CASE(by_quick_exit), CASE(slowly),
           CASE(unheard))
