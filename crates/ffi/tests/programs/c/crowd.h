/* A crowd of worker processes that take numbered tickets by calls, so that one line stays busy.
 *
 * The program that a test starts runs copies of itself as the workers. All of them note what they were told on a board of
 * ordinary shared memory, which outlives those that are killed. Each thread has a seat: a word in the space that counts its
 * calls. So a call that is lost, or takes effect twice, shows as a seat that disagrees with the board. */
#ifndef CROWD_H
#define CROWD_H
#include <fcntl.h>
#include <signal.h>
#include <stdbool.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>

#include "check.h"

#ifndef BUILD
#define BUILD 1
#endif
enum { MAX_WORKERS = 16, THREADS = 6, OWN_SEAT = MAX_WORKERS * THREADS, SEATS, MAX_TICKETS = 1 << 26, BOARD_FILE = 100 };
/* Bounds a test that is failing. */
#define LONGEST_WAIT_S 60
#define LOAD(word) __atomic_load_n(&(word), __ATOMIC_SEQ_CST)
#define STORE(word, value) __atomic_store_n(&(word), value, __ATOMIC_SEQ_CST)
#define BUMP(word) __atomic_fetch_add(&(word), 1, __ATOMIC_SEQ_CST)
#define AWAIT(condition) \
  for (const double began_ = seconds(); !(condition); usleep(1000)) CHECK(seconds() - began_ < LONGEST_WAIT_S && #condition)

/* Where a body ran. */
typedef struct { int32_t pid, is_executor, build, padding; } place;
typedef struct { int64_t number, earlier_calls; place where; } ticket;

static struct board {
  hf_addr counter, seats;
  int64_t acknowledged[SEATS];
  /* One more than a ticket that somebody has been given. */
  int64_t floor;
  /* The process that last executed a call. */
  int32_t executor;
  struct {
    int32_t pid, is_lost;
    /* Its calls that an executor ran. */
    int64_t executed;
    double slowest_s;
    /* What it has been told to do, beside taking tickets. */
    int32_t must_leave, errand;
  } workers[MAX_WORKERS];
  int32_t worker_count;
  /* For a program's own use. */
  int64_t marks[16];
  unsigned char was_given[MAX_TICKETS];
} *board;

/* Each program says how it takes a ticket, and how its workers begin, do errands and end. */
static ticket take_ticket(hf_addr seat);
static void begin_work(void);
static void do_errand(int errand);
static void end_work(void);

static int own_number = -1;

static inline double seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec * 1e-9;
}

static int32_t own_pid;
static inline place here(void) {
  static __thread char name[16];
  if (!name[0]) prctl(PR_GET_NAME, name);
  const place where = {own_pid, strcmp(name, "holdfast-calls") == 0, BUILD, 0};
  return where;
}

static inline hf_addr seat_at(int seat) { return board->seats + 64 * seat; }

/* For a procedure in C. The ticket says that this build made it. */
static inline hf_status next_ticket(hf_section *section, hf_addr counter, hf_addr seat, ticket *got, int build) {
  got->where = here();
  got->where.build = build;
  TRY(hf_read(section, counter, &got->number, 8));
  TRY(hf_read(section, seat, &got->earlier_calls, 8));
  const int64_t next = got->number + 1;
  TRY(hf_write(section, counter, &next, 8));
  return hf_add(section, seat, 1);
}

/* Checks a ticket that was asked for when the board had this floor. */
static inline void note_ticket(int seat, int64_t floor, ticket got) {
  CHECK(got.where.build == BUILD);
  CHECK(got.earlier_calls == board->acknowledged[seat]);
  CHECK(got.number >= floor && got.number < MAX_TICKETS);
  CHECK(BUMP(board->was_given[got.number]) == 0);
  BUMP(board->acknowledged[seat]);
  STORE(board->floor, got.number + 1);
  if (got.where.is_executor) STORE(board->executor, got.where.pid);
}

static inline ticket take_and_note(int seat) {
  const int64_t floor = LOAD(board->floor);
  const ticket got = take_ticket(seat_at(seat));
  note_ticket(seat, floor, got);
  return got;
}

/* ---- A worker ---- */

static inline void *take_tickets(void *thread) {
  while (!LOAD(board->workers[own_number].must_leave)) {
    if (!thread && LOAD(board->workers[own_number].errand)) {
      do_errand(board->workers[own_number].errand);
      STORE(board->workers[own_number].errand, 0);
    }
    const double began = seconds();
    const ticket got = take_and_note(own_number * THREADS + (int)(size_t)thread);
    const double took = seconds() - began;
    if (got.where.is_executor) BUMP(board->workers[own_number].executed);
    if (took > board->workers[own_number].slowest_s) board->workers[own_number].slowest_s = took;
  }
  return NULL;
}

/* ---- The program that the test started ---- */

static inline int start_worker_of(const char *program) {
  const int worker = board->worker_count++;
  char number[16];
  CHECK(worker < MAX_WORKERS);
  snprintf(number, sizeof number, "%d", worker);
  const pid_t pid = fork();
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execl(program, program, cluster_file, "worker", number, (char *)NULL);
    _exit(127);
  }
  board->workers[worker].pid = pid;
  return worker;
}

static inline int start_worker(void) { return start_worker_of("/proc/self/exe"); }

static inline bool is_working(int worker) { return !board->workers[worker].is_lost && !board->workers[worker].must_leave; }

static inline bool has_ended(int worker) {
  siginfo_t ending;
  ending.si_pid = 0;
  CHECK(waitid(P_PID, board->workers[worker].pid, &ending, WEXITED | WNOHANG | WNOWAIT) == 0);
  return ending.si_pid != 0;
}

static inline void await_executed_for(int worker) {
  const int64_t enough = LOAD(board->workers[worker].executed) + 60;
  AWAIT(LOAD(board->workers[worker].executed) >= enough || has_ended(worker));
  CHECK(!has_ended(worker));
}

/* Until an executor has run some more of every worker's calls. */
static inline void await_progress_of_all_but(int paused) {
  for (int worker = 0; worker < board->worker_count; ++worker) {
    if (is_working(worker) && worker != paused) await_executed_for(worker);
  }
}
static inline void await_progress(void) { await_progress_of_all_but(-1); }

/* For calls that must not go to an executor: until every thread has made some, and the line has long been busy. */
static inline void await_calls_in_their_own_threads(void) {
  for (int seat = 0; seat < board->worker_count * THREADS; ++seat) {
    AWAIT(LOAD(board->acknowledged[seat]) >= 30 || has_ended(seat / THREADS));
    CHECK(!has_ended(seat / THREADS));
  }
  CHECK(LOAD(board->executor) == 0);
}

static inline void start_crowd(int workers) {
  while (workers-- > 0) start_worker();
  await_progress();
}

/* The first worker that is the executor, or that is not. */
static inline int find_worker(bool is_executor) {
  for (;;) {
    await_progress();
    const int32_t executor = LOAD(board->executor);
    for (int worker = 0; worker < board->worker_count; ++worker) {
      if (is_working(worker) && (board->workers[worker].pid == executor) == is_executor) return worker;
    }
  }
}

static inline void bury(int worker, int signal) {
  int status;
  AWAIT(has_ended(worker));
  CHECK(waitpid(board->workers[worker].pid, &status, 0) > 0 && WIFSIGNALED(status) && WTERMSIG(status) == signal);
  board->workers[worker].is_lost = true;
}

static inline void dismiss(int worker) {
  int status;
  STORE(board->workers[worker].must_leave, true);
  AWAIT(has_ended(worker));
  CHECK(waitpid(board->workers[worker].pid, &status, 0) > 0);
  if (status != 0) fprintf(stderr, "worker %d ended with the status %#x\n", worker, status);
  CHECK(status == 0);
}

static inline hf_status verify_seats(hf_section *section, void *unused) {
  int64_t tickets, calls[SEATS][8], sum = 0;
  (void)unused;
  TRY(hf_read(section, board->counter, &tickets, sizeof tickets));
  TRY(hf_read(section, board->seats, calls, sizeof calls));
  for (int seat = 0; seat < SEATS; ++seat) {
    const int64_t unheard_of = calls[seat][0] - board->acknowledged[seat];
    CHECK(unheard_of == 0 || (unheard_of == 1 && seat != OWN_SEAT && board->workers[seat / THREADS].is_lost));
    sum += calls[seat][0];
  }
  CHECK(tickets == sum);
  return HF_OK;
}

static inline void dismiss_all_and_verify(void) {
  fprintf(stderr, "each worker's slowest call, in seconds:");
  for (int worker = 0; worker < board->worker_count; ++worker) {
    if (is_working(worker)) dismiss(worker);
    fprintf(stderr, " %.2f", board->workers[worker].slowest_s);
  }
  fprintf(stderr, "\n");
  OK(hf_run(space, HF_READ_ONLY, verify_seats, NULL));
}

/* The arguments are a cluster file, and then one case or a worker's number. */
static inline int run_with_crowd(int argc, char **argv, const test_case *cases, size_t count) {
  const struct rlimit no_core_files = {0, 0};
  const bool is_worker = argc == 4;
  CHECK(argc >= 3 && setrlimit(RLIMIT_CORE, &no_core_files) == 0);
  if (!is_worker) CHECK(dup2(memfd_create("board", 0), BOARD_FILE) >= 0 && ftruncate(BOARD_FILE, sizeof *board) == 0);
  board = (struct board *)mmap(NULL, sizeof *board, PROT_READ | PROT_WRITE, MAP_SHARED, BOARD_FILE, 0);
  CHECK(board != MAP_FAILED);
  cluster_file = argv[1];
  own_pid = getpid();
  begin_work();
  if (is_worker) {
    own_number = atoi(argv[3]);
    in_threads(THREADS, take_tickets);
  } else {
    size_t nth = 0;
    while (strcmp(argv[2], cases[nth].name) != 0) CHECK(++nth < count);
    board->counter = fresh(4 * KIB);
    board->seats = fresh(SEATS * 64);
    cases[nth].run();
    dismiss_all_and_verify();
  }
  end_work();
  return 0;
}
#define CROWD_MAIN(...)                                     \
  int main(int argc, char **argv) {                         \
    static const test_case cases[] = {__VA_ARGS__};         \
    return run_with_crowd(argc, argv, cases, COUNT(cases)); \
  }
#endif
