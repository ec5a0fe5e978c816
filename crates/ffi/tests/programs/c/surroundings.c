/* Processes of one executable that differ in what no declaration names: the locale, the time zone or the stack. Every ticket says
 * what its run found, and note_ticket checks that. */
#define _GNU_SOURCE
#define BUILD own_build
static int own_build;
#include <locale.h>
#include <ucontext.h>

#include "crowd.h"

typedef struct { hf_addr counter, seat; int build; } order;

static const char *kind = "";

static size_t stack_bytes(void) {
  static __thread size_t bytes;
  pthread_attr_t attributes;
  if (!bytes) CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0 && pthread_attr_getstacksize(&attributes, &bytes) == 0);
  return bytes;
}

/* 2 in the changed surroundings, and otherwise 1. */
static int build_found(const order *asked) {
  struct tm parts;
  if (strcmp(kind, "zone") == 0) return localtime_r(&(time_t){0}, &parts)->tm_min == 7 ? 2 : 1;
  if (strcmp(kind, "stack") == 0) return stack_bytes() >= 60 * MIB ? asked->build : 1;
  if (strcmp(kind, "fiber") == 0) return !here().is_executor || (stack_bytes() >= 60 * MIB && stack_bytes() <= 70 * MIB) ? 1 : 2;
  return MB_CUR_MAX > 1 ? 2 : 1;
}

static hf_status next(hf_section *section, const void *input, size_t input_len, void *output, void *arg) {
  const order *const asked = input;
  return (void)input_len, (void)arg, next_ticket(section, asked->counter, asked->seat, output, build_found(asked));
}

static ticket call_for_ticket(hf_addr seat) {
  const order asked = {board->counter, seat, own_build};
  ticket got;
  OK(hf_call(space, "next", board->counter, &asked, sizeof asked, &got));
  return got;
}

static __thread hf_addr fibers_seat;
static __thread ticket fibers_ticket;
static void be_a_fiber(void) { fibers_ticket = call_for_ticket(fibers_seat); }

static ticket call_on_a_fiber(hf_addr seat) {
  ucontext_t thread, fiber;
  getcontext(&fiber);
  fiber.uc_stack = (stack_t){.ss_sp = malloc(MIB), .ss_size = MIB};
  fiber.uc_link = &thread;
  fibers_seat = seat;
  makecontext(&fiber, be_a_fiber, 0);
  swapcontext(&thread, &fiber);
  free(fiber.uc_stack.ss_sp);
  return fibers_ticket;
}

static void change_surroundings(void) {
  pthread_attr_t attributes;
  if (strcmp(kind, "locale") == 0) CHECK(setlocale(LC_CTYPE, "C.UTF-8"));
  if (strcmp(kind, "zone") == 0) setenv("TZ", "ODD-0:07", true), tzset();
  if (strcmp(kind, "stack") != 0) return;
  CHECK(pthread_attr_init(&attributes) == 0 && pthread_attr_setstacksize(&attributes, 64 * MIB) == 0);
  CHECK(pthread_setattr_default_np(&attributes) == 0);
}

enum { RESTING_PID, RESTING_THREADS, HAS_CHANGED };

/* The last thread of the process to get here makes the change. None calls again. */
static void rest_in_changed_surroundings(void) {
  if (BUMP(board->marks[RESTING_THREADS]) == THREADS - 1) change_surroundings(), STORE(board->marks[HAS_CHANGED], true);
  for (;;) pause();
}

static ticket take_ticket(hf_addr seat) {
  if (LOAD(board->marks[RESTING_PID]) == own_pid) rest_in_changed_surroundings();
  return strcmp(kind, "fiber") == 0 ? call_on_a_fiber(seat) : call_for_ticket(seat);
}

/* The change comes after the definition, and yet every worker's calls must reach an executor. */
static void begin_work(void) {
  if (getenv("KIND")) kind = getenv("KIND");
  own_build = getenv("BUILD") ? atoi(getenv("BUILD")) : 1;
  OK(hf_attach(cluster_file, &space));
  OK(hf_define_shared(space, "next", next, sizeof(ticket), NULL, NULL, 0));
  if (own_build == 2) change_surroundings();
}

static void end_work(void) { hf_detach(space); }

static void do_errand(int errand) { (void)errand; }

static void differ_in(const char *what) {
  CHECK(setenv("KIND", what, true) == 0 && setenv("BUILD", "1", true) == 0);
  start_crowd(1);
  CHECK(setenv("BUILD", "2", true) == 0);
  start_crowd(1);
}

static void locales(void) { differ_in("locale"); }
static void zones(void) { differ_in("zone"); }
static void stacks(void) { differ_in("stack"); }

static void a_threads_own_locale(void) {
  start_crowd(2);
  CHECK(uselocale(newlocale(LC_CTYPE_MASK, "C.UTF-8", NULL)));
  own_build = 2;
  for (int nth = 0; nth < 20; ++nth) take_and_note(OWN_SEAT);
}

static void change_an_idle_executors_zone(void) {
  CHECK(setenv("KIND", "zone", true) == 0);
  start_crowd(2);
  const int executor = find_worker(true), other = 1 - executor;
  STORE(board->marks[RESTING_PID], board->workers[executor].pid);
  AWAIT(LOAD(board->marks[HAS_CHANGED]));
  const int64_t enough = LOAD(board->acknowledged[other * THREADS]) + 5;
  AWAIT(LOAD(board->acknowledged[other * THREADS]) >= enough || has_ended(other));
  kill(board->workers[executor].pid, SIGKILL);
  bury(executor, SIGKILL);
}

/* Only a new variable makes the C library move the environment's list. */
static void an_executor_sets_a_zone(void) { unsetenv("TZ"), change_an_idle_executors_zone(); }
static void an_executor_changes_its_zone(void) { setenv("TZ", "UTC0", true), change_an_idle_executors_zone(); }

static void few_addresses_cap_the_stack(void) {
  const struct rlimit limit = {4096 * (rlim_t)MIB, 4096 * (rlim_t)MIB};
  CHECK(setrlimit(RLIMIT_DATA, &limit) == 0 && setenv("KIND", "fiber", true) == 0);
  start_crowd(2);
}

static void *expect_to_run_own_calls(void *unused) {
  for (int nth = 0; nth < 20; ++nth) CHECK(!take_and_note(OWN_SEAT).where.is_executor);
  return unused;
}

static void a_stack_above_the_cap(void) {
  const struct rlimit limit = {8 * MIB, 8 * MIB};
  pthread_attr_t attributes;
  pthread_t thread;
  CHECK(setrlimit(RLIMIT_STACK, &limit) == 0);
  start_crowd(2);
  CHECK(pthread_attr_init(&attributes) == 0 && pthread_attr_setstacksize(&attributes, 1100 * (size_t)MIB) == 0);
  CHECK(pthread_create(&thread, &attributes, expect_to_run_own_calls, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

CROWD_MAIN(CASE(locales), CASE(zones), CASE(stacks), CASE(a_threads_own_locale), CASE(an_executor_sets_a_zone),
           CASE(an_executor_changes_its_zone), CASE(few_addresses_cap_the_stack), CASE(a_stack_above_the_cap))
