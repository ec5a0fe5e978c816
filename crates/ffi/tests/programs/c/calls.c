/* hf_define and hf_call, among separate processes: the rules, and what becomes of calls when processes fail. */
#define _GNU_SOURCE
#include "crowd.h"

/* What a call does once it has taken its ticket. */
typedef enum {
  NOTHING, CANCEL, READ_WILDLY, IGNORE_A_FAILURE, RETURN_UNKNOWN, COMMIT, RETRY, BEGIN, RUN, CALL,
  TAKE_THE_ID, WAIT, RETURN_CONFLICT, HANG_IN_AN_EXECUTOR, HANG, CRASH, FORK
} twist;

typedef struct { hf_addr counter, seat; int64_t twist; } order;

static bool is_detached;
/* In this thread's present call. */
static __thread int has_waited;

static hf_status do_nothing(hf_section *section, void *unused) {
  (void)section, (void)unused;
  return HF_OK;
}

static hf_status do_twist(hf_section *section, const order *asked) {
  hf_section *another;
  ticket inner;
  int word;
  switch (asked->twist) {
    case CANCEL: return HF_CANCELLED;
    case READ_WILDLY: return hf_read(section, 8, &word, sizeof word);
    case IGNORE_A_FAILURE: return hf_read(section, 8, &word, sizeof word), HF_OK;
    case RETURN_UNKNOWN: return HF_UNKNOWN;
    case COMMIT: return hf_commit(section);
    case RETRY: return hf_retry(section);
    case BEGIN: return hf_begin(space, 0, &another);
    case RUN: return hf_run(space, 0, do_nothing, NULL);
    case CALL: return hf_call(space, "next", asked->counter, asked, sizeof *asked, &inner);
    case TAKE_THE_ID: return hf_id(section), HF_OK;
    /* The counter keeps changing, so a body that waited in every run would always be woken, and never commit. */
    case WAIT: return here().is_executor || !has_waited++ ? hf_wait_for_change(section, 0, &word) : HF_OK;
    case RETURN_CONFLICT: return here().is_executor ? HF_CONFLICT : HF_OK;
    case HANG_IN_AN_EXECUTOR:
    case HANG:
      if (!here().is_executor) BUMP(board->marks[0]);
      while ((asked->twist == HANG || here().is_executor) && !LOAD(board->marks[1])) usleep(1000);
      return HF_OK;
    case CRASH: return raise(SIGSEGV), HF_OK;
    default: return HF_OK;
  }
}

static hf_status next(hf_section *section, const void *input, size_t input_len, void *output, void *arg) {
  const order *asked = input;
  ticket *got = output;
  CHECK(input_len == sizeof *asked && arg == &is_detached && !LOAD(is_detached) && got->where.pid == 0);
  got->where = here();
  TRY(hf_read(section, asked->counter, &got->number, 8));
  TRY(hf_read(section, asked->seat, &got->earlier_calls, 8));
  TRY(hf_write(section, asked->counter, &(int64_t){got->number + 1}, 8));
  TRY(hf_add(section, asked->seat, 1));
  if (asked->twist != NOTHING && got->where.is_executor) BUMP(board->marks[2]);
  return do_twist(section, asked);
}

/* Reads the counter and writes nothing. Its output is its input backwards, after a ticket. */
enum { LARGEST = 64 << 10 };
static hf_status look(hf_section *section, const void *input, size_t input_len, void *output, void *unused) {
  ticket *got = output;
  (void)unused;
  CHECK((size_t)output % 16 == 0 && (size_t)input % 16 == 0);
  for (size_t nth = sizeof *got; nth < input_len; ++nth) ((char *)output)[nth] = ((const char *)input)[input_len - 1 - nth];
  got->where = here();
  return hf_read(section, board->counter, &got->number, 8);
}

static hf_status call_next(hf_addr seat, twist with, ticket *got) {
  const order asked = {board->counter, seat, with};
  has_waited = 0;
  return hf_call(space, "next", board->counter, &asked, sizeof asked, got);
}

static ticket take_ticket(hf_addr seat) {
  ticket got;
  OK(call_next(seat, NOTHING, &got));
  return got;
}

static ticket take_with(int seat, twist with) {
  const int64_t floor = LOAD(board->floor);
  ticket got;
  OK(call_next(seat_at(seat), with, &got));
  note_ticket(seat, floor, got);
  return got;
}

static void begin_work(void) {
  OK(hf_attach(cluster_file, &space));
  OK(hf_define_shared(space, "next", next, sizeof(ticket), &is_detached, NULL, 0));
  OK(hf_define_shared(space, "look", look, LARGEST, NULL, NULL, 0));
}

/* It lingers, so that a procedure that still ran would be caught. */
static void end_work(void) {
  hf_detach(space);
  STORE(is_detached, true);
  usleep(50000);
}

static void call_in_a_child(int seat) {
  int status;
  ticket got;
  const pid_t child = fork();
  if (child == 0) {
    own_pid = getpid();
    IS(HF_INVALID, call_next(seat_at(seat), NOTHING, &got));
    IS(HF_INVALID, hf_define_shared(space, "another", next, 8, NULL, NULL, 0));
    hf_detach(space);
    OK(hf_attach(cluster_file, &space));
    IS(HF_INVALID, call_next(seat_at(seat), NOTHING, &got));
    OK(hf_define_shared(space, "next", next, sizeof(ticket), &is_detached, NULL, 0));
    AWAIT(take_and_note(seat).where.is_executor);
    end_work();
    exit(0);
  }
  CHECK(waitpid(child, &status, 0) == child && status == 0);
}

static void do_errand(int errand) {
  if (errand == FORK) call_in_a_child(own_number * THREADS);
  else take_with(own_number * THREADS, errand);
}

/* ---- The rules ---- */

static void bad_calls_are_invalid(void) {
  static char bytes[LARGEST + 1];
  ticket got;
  IS(HF_INVALID, hf_call(space, "absent", 0, NULL, 0, &got));
  CHECK(strstr(hf_last_error(), "absent"));
  IS(HF_INVALID, hf_call(space, "look", 0, bytes, sizeof bytes, bytes));
  CHECK(strstr(hf_last_error(), "65536"));
  IS(HF_INVALID, hf_call(space, NULL, 0, NULL, 0, bytes));
  IS(HF_INVALID, hf_call(space, "look", 0, NULL, 8, bytes));
  IS(HF_INVALID, hf_call(space, "look", 0, NULL, 0, NULL));
  IS(HF_INVALID, hf_call(NULL, "look", 0, NULL, 0, bytes));
  IS(HF_INVALID, hf_define_shared(space, "", look, 8, NULL, NULL, 0));
  IS(HF_INVALID, hf_define_shared(space, "new", NULL, 8, NULL, NULL, 0));
  IS(HF_INVALID, hf_define_shared(space, "new", look, LARGEST + 1, NULL, NULL, 0));
  IS(HF_INVALID, hf_define_shared(space, "look", next, LARGEST, NULL, NULL, 0));
  IS(HF_INVALID, hf_define_shared(space, "look", look, 8, NULL, NULL, 0));
  IS(HF_INVALID, hf_define_shared(space, "look", look, LARGEST, NULL, "state", 5));
  IS(HF_INVALID, hf_define_shared(space, "new", look, 8, NULL, NULL, 5));
  IS(HF_INVALID, hf_define(space, "look", look, LARGEST, NULL));
  IS(HF_INVALID, hf_define(space, "", look, 8, NULL));
  IS(HF_INVALID, hf_define(space, "new", NULL, 8, NULL));
  for (int again = 0; again < 2; ++again) OK(hf_define(space, "own", look, 8, NULL));
  IS(HF_INVALID, hf_define(space, "new", look, LARGEST + 1, NULL));
  IS(HF_INVALID, hf_define(space, "own", next, 8, NULL));
  IS(HF_INVALID, hf_define(space, "own", look, LARGEST, NULL));
  OK(hf_define_shared(space, "look", look, LARGEST, NULL, NULL, 0));
  /* Any address will do as a hint. */
  OK(hf_call(space, "look", 8, NULL, 0, bytes));
  OK(hf_call(space, "look", UINT64_MAX, NULL, 0, bytes));
}

/* The seats show afterwards that it had no effect. */
static void fail_with(twist with) {
  ticket got, before;
  memset(&got, 0x5a, sizeof got);
  before = got;
  IS(with == CANCEL ? HF_CANCELLED : HF_INVALID, call_next(seat_at(OWN_SEAT), with, &got));
  CHECK(memcmp(&got, &before, sizeof got) == 0 && hf_last_error()[0]);
}

/* The output goes where the input was, and neither is aligned. */
static place look_with_the_largest_input(void) {
  static char room[LARGEST + 1];
  char *const bytes = room + 1;
  ticket got;
  for (size_t nth = 0; nth < LARGEST; ++nth) bytes[nth] = (char)(nth % 251);
  const int64_t floor = LOAD(board->floor);
  OK(hf_call(space, "look", board->counter, bytes, LARGEST, bytes));
  memcpy(&got, bytes, sizeof got);
  CHECK(got.number >= floor);
  for (size_t nth = sizeof got; nth < LARGEST; ++nth) CHECK(bytes[nth] == (char)((LARGEST - 1 - nth) % 251));
  return got.where;
}

static void the_rules_hold_in_the_caller_and_in_an_executor(void) {
  CHECK(!take_and_note(OWN_SEAT).where.is_executor);
  CHECK(!look_with_the_largest_input().is_executor);
  bad_calls_are_invalid();
  for (twist with = CANCEL; with <= CALL; ++with) fail_with(with);
  /* While the counter stands still, the very run that has waited commits. */
  AWAIT((take_with(OWN_SEAT, WAIT), has_waited == 1));

  start_crowd(3);
  AWAIT(take_and_note(OWN_SEAT).where.pid != own_pid);
  AWAIT(look_with_the_largest_input().pid != own_pid);
  for (twist with = CANCEL; with <= RETURN_CONFLICT; ++with) {
    const int64_t enough = LOAD(board->marks[2]) + 5;
    if (with <= CALL) AWAIT((fail_with(with), LOAD(board->marks[2]) >= enough));
    else AWAIT((take_with(OWN_SEAT, with).where.is_executor ? abort() : (void)0, LOAD(board->marks[2]) >= enough));
  }
  await_progress();
}

/* ---- Faults ---- */

static void executors_and_callers_are_killed(void) {
  start_crowd(3);
  for (int round = 0; round < 8; ++round) {
    const int victim = find_worker(round % 2 == 0);
    kill(board->workers[victim].pid, SIGKILL);
    bury(victim, SIGKILL);
    start_worker();
  }
  await_progress();
}

static void executors_and_callers_are_paused(void) {
  start_crowd(3);
  for (int round = 0; round < 4; ++round) {
    const int victim = find_worker(round % 2 == 0);
    kill(board->workers[victim].pid, SIGSTOP);
    await_progress_of_all_but(victim);
    if (round >= 2) request("wait for a fence");
    await_progress_of_all_but(victim);
    kill(board->workers[victim].pid, SIGCONT);
  }
  await_progress();
}

static void executors_detach(void) {
  start_crowd(3);
  for (int round = 0; round < 6; ++round) {
    dismiss(find_worker(true));
    start_worker();
  }
  await_progress();
}

static void leaders_are_killed(void) {
  start_crowd(3);
  for (int round = 0; round < 3; ++round) {
    request("kill a leader");
    await_progress();
    request("start it again");
    await_progress();
  }
}

static void a_crash_kills_at_most_two_executors_and_its_caller(void) {
  int executors = 0;
  start_crowd(6);
  const int culprit = find_worker(false);
  STORE(board->workers[culprit].errand, CRASH);
  bury(culprit, SIGSEGV);
  /* Its call may outlive it, but not its fence. */
  request("wait for a fence");
  for (int worker = 0; worker < board->worker_count; ++worker) {
    if (!is_working(worker)) continue;
    const int64_t enough = LOAD(board->workers[worker].executed) + 1000;
    AWAIT(LOAD(board->workers[worker].executed) >= enough || has_ended(worker));
    if (!has_ended(worker)) continue;
    bury(worker, SIGSEGV);
    ++executors;
  }
  CHECK(executors >= 1 && executors <= 2);
  await_progress();
}

static void a_hung_procedure_holds_up_only_its_caller(void) {
  start_crowd(3);
  AWAIT((take_with(OWN_SEAT, HANG_IN_AN_EXECUTOR).where.is_executor ? abort() : (void)0, LOAD(board->marks[2]) > 0));
  await_progress();

  const int culprit = find_worker(false);
  STORE(board->marks[0], 0);
  STORE(board->workers[culprit].errand, HANG);
  AWAIT(LOAD(board->marks[0]) > 0);
  await_progress();
  CHECK(LOAD(board->workers[culprit].errand) == HANG);
  /* The runs that were left behind now finish too, and must count for nothing. */
  STORE(board->marks[1], true);
  AWAIT(LOAD(board->workers[culprit].errand) == NOTHING);
  await_progress();
}

static void executors_and_callers_fork(void) {
  start_crowd(3);
  for (int round = 0; round < 4; ++round) {
    const int parent = find_worker(round % 2 == 0);
    STORE(board->workers[parent].errand, FORK);
    AWAIT(LOAD(board->workers[parent].errand) == NOTHING || has_ended(parent));
  }
  await_progress();
}

/* Every ticket says which build made it, and note_ticket checks that. */
static void two_builds_never_run_each_others_calls(void) {
  start_crowd(2);
  start_worker_of("./other-build");
  start_worker_of("./other-build");
  for (int round = 0; round < 3; ++round) await_progress();
}

CROWD_MAIN(CASE(the_rules_hold_in_the_caller_and_in_an_executor), CASE(executors_and_callers_are_killed),
           CASE(executors_and_callers_are_paused), CASE(executors_detach), CASE(leaders_are_killed),
           CASE(a_crash_kills_at_most_two_executors_and_its_caller), CASE(a_hung_procedure_holds_up_only_its_caller),
           CASE(executors_and_callers_fork), CASE(two_builds_never_run_each_others_calls))
