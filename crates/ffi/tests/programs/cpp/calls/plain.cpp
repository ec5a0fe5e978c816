// plain::call, among separate processes.
#include <array>
#include <holdfast/plain.hpp>
#include <numeric>
#include <vector>

#include "../../c/crowd.h"
#include "../check.hpp"

namespace plain = holdfast::plain;

static std::optional<holdfast::Space> attached;

static void begin_work() {
  space = attached.emplace(cluster_file).handle();
  plain::use(*attached);
}
static void end_work() { attached.reset(); }

static std::int64_t *word_at(hf_addr addr) { return reinterpret_cast<std::int64_t *>(addr); }
HOLDFAST_PURE static place pure_here() { return here(); }
HOLDFAST_PURE static void note_run() {
  if (here().is_executor) BUMP(board->marks[0]);
}

static ticket next(std::int64_t *counter, std::int64_t *seat) { return {(*counter)++, (*seat)++, pure_here()}; }

static ticket take_ticket(hf_addr seat) {
  return plain::call(word_at(board->counter), [counter = word_at(board->counter), seat] { return next(counter, word_at(seat)); });
}

// Calls `body` at the busy line. No worker ever makes such a call.
template <class Body>
static auto call(Body body) {
  return plain::call(word_at(board->counter), [counter = word_at(board->counter), body] {
    if (*counter >= 0) note_run();
    return body();
  });
}

// Does `work` once, and in a crowd until its call has begun in an executor a few times.
template <class Work>
static void repeat(Work work) {
  const std::int64_t enough = LOAD(board->marks[0]) + (board->worker_count > 0 ? 3 : 0);
  AWAIT((work(), LOAD(board->marks[0]) >= enough));
}

// In a crowd that is another process, unless a stall has made this one the executor of all. It then stays so.
static bool is_in_place(place where) {
  if (board->worker_count == 0) return where.pid == own_pid;
  return where.pid != own_pid || (where.is_executor && LOAD(board->executor) == own_pid);
}

struct Node {
  Node *next;
  std::int64_t value;
  char rest[4000];
};

// The executor has never seen these nodes, so its runs miss one after another, each with local memory to give back.
static void runs_that_miss_are_undone_and_made_again() {
  const auto sums_in_place = [] {
    Node *const first = plain::atomically([] {
      Node *first = nullptr;
      for (int value = 1; value <= 5; ++value) first = new (plain::shared) Node{first, value, {}};
      return first;
    });
    const char scale = 2;
    const auto [sum, where] = call([first, scale] {
      std::vector<std::int64_t> values;
      for (Node *node = first; node; delete std::exchange(node, node->next)) values.push_back(scale * node->value);
      return std::pair(std::accumulate(values.begin(), values.end(), 0), pure_here());
    });
    CHECK(sum == 30);
    return is_in_place(where);
  };
  const std::size_t blocks = live_blocks();
  AWAIT(sums_in_place());
  CHECK(live_blocks() == blocks);
  const auto makes_in_place = [] {
    const auto [made, where] = call([] { return std::pair(new (plain::shared) std::int64_t(42), pure_here()); });
    CHECK(peek(reinterpret_cast<hf_addr>(made)) == 42);
    return is_in_place(where);
  };
  AWAIT(makes_in_place());
}

struct FlatTyre {
  std::vector<int> wheels;
};

static void exceptions_reach_the_caller_as_they_are() {
  std::int64_t *const counter = word_at(board->counter), *const seat = word_at(seat_at(OWN_SEAT));
  repeat([&] {
    try {
      call([=] { next(counter, seat), throw FlatTyre{{1, 2, 3}}; });
      CHECK(false);
    } catch (const FlatTyre &tyre) {
      CHECK(tyre.wheels == std::vector({1, 2, 3}));
    }
  });
  repeat([&] { THROWS(holdfast::Invalid, call([=] { next(counter, seat), plain::deallocate(seat + 1); })); });
  const auto catch_inner = [=](bool changes) {
    try {
      plain::call(counter, [=] {
        if (changes) next(counter, seat);
        throw 1;
      });
    } catch (int) {
    }
    return next(counter, seat);
  };
  repeat([&] {
    THROWS(holdfast::Invalid, call([=] { return catch_inner(true); }));
    const std::int64_t floor = LOAD(board->floor);
    note_ticket(OWN_SEAT, floor, call([=] { return catch_inner(false); }));
  });
}

static void a_call_in_a_section_is_a_part_of_it() {
  const std::int64_t floor = LOAD(board->floor);
  note_ticket(OWN_SEAT, floor, plain::atomically([] { return take_ticket(seat_at(OWN_SEAT)); }));
  THROWS(int, plain::atomically([] { take_ticket(seat_at(OWN_SEAT)), throw 1; }));
  AWAIT(is_in_place(call([] { return plain::atomically(pure_here); })));
}

static int calls_made;

static void the_processs_own_memory_is_the_callers() {
  for (int round = 0; round < 10; ++round) {
    std::vector<pid_t> pids{getpid()};
    call([pids = &pids] { pids->push_back(pids->front()); });
    CHECK(pids == std::vector({getpid(), getpid()}));
    const std::array in_an_array{pids.data()};
    CHECK(call([in_an_array] { return *in_an_array[0] + pure_here().pid; }) == 2 * getpid());
  }
  // So large that freeing it leaves a hole.
  repeat([] {
    const std::unique_ptr<char[]> made(call([] { return new char[40 << 20]; }));
    made[0] = 1;
  });
  repeat([] {
    const int before = calls_made;
    call([] { ++calls_made; });
    CHECK(calls_made == before + 1);
  });
}

enum { CHECK_GLOBALS = 1, PRINT };

static void do_errand(int errand) {
  if (errand == CHECK_GLOBALS) CHECK(calls_made == 0);
  if (errand != PRINT) return;
  THROWS(holdfast::Invalid, call([] { perror("this cannot be undone"); }));
  call([] { exit(0); });
}

static void what_cannot_be_undone_stops_only_the_caller() {
  const int culprit = find_worker(false);
  const std::int64_t runs = LOAD(board->marks[0]);
  STORE(board->workers[culprit].errand, PRINT);
  bury(culprit, SIGABRT);
  CHECK(LOAD(board->marks[0]) > runs);
}

static void blocks_in_the_caller_and_in_an_executor() {
  for (const int workers : {0, 3}) {
    start_crowd(workers);
    runs_that_miss_are_undone_and_made_again();
    exceptions_reach_the_caller_as_they_are();
    a_call_in_a_section_is_a_part_of_it();
    the_processs_own_memory_is_the_callers();
  }
  for (int worker = 0; worker < board->worker_count; ++worker) {
    STORE(board->workers[worker].errand, CHECK_GLOBALS);
    AWAIT(!LOAD(board->workers[worker].errand));
  }
  what_cannot_be_undone_stops_only_the_caller();
  await_progress();
}

// ---- An executor's process is left alone ----

static int booked;
// It would be so even if the write were undone a moment later.
HOLDFAST_PURE static void check_books() { CHECK(!here().is_executor || booked == 0); }

static void no_call_writes_the_executors_variables() {
  start_crowd(3);
  repeat([] {
    const int before = booked;
    call([] { booked = -1, check_books(); });
    CHECK(std::exchange(booked, before) == -1);
  });
}

static long *block_of_each_process = new long;
HOLDFAST_PURE static long *take_block() { return block_of_each_process; }

static const int primes[] = {2, 3, 5, 7};
static const char *const names[] = {"Ada", "Grace"};
struct Rule {
  virtual long number() const { return 1; }
};
__attribute__((noipa)) static long ask(const Rule &rule) { return rule.number(); }

static char role[] = "worker";

static void no_call_reads_the_executors_variables() {
  start_crowd(3);
  // Nor by way of the C library.
  std::strcpy(role, "judge");
  CHECK(setenv("IS_JUDGE", "1", true) == 0);
  repeat([] { CHECK(call([] { return strcasecmp(role, "JUDGE"); }) == 0); });
  repeat([] { CHECK(call([] { return std::getenv("IS_JUDGE") != nullptr; })); });
  repeat([] { CHECK(call([] { return own_pid; }) == getpid()); });
  repeat([] {
    CHECK(!call([] { return delete take_block(), pure_here(); }).is_executor);
    block_of_each_process = new long;
  });
  // Constants are the same in every process.
  const auto travels = [nth = board->worker_count - 2] {
    const auto [sum, where] = call([nth] { return std::pair(primes[nth] + names[nth][0] + ask(Rule()), pure_here()); });
    CHECK(sum == 3 + 'G' + 1);
    return is_in_place(where);
  };
  AWAIT(travels());
}

static long price(long fare) {
  static const std::vector<long> tariff(8, fare);
  return tariff[3];
}

static int initialisers_run;
HOLDFAST_PURE static int count_initialiser() {
  CHECK(!here().is_executor);
  return ++initialisers_run;
}
static int first_number() {
  static const int number = count_initialiser();
  return number;
}

// Each of these is refused, and so is done only in an executor.
HOLDFAST_PURE static void touch(std::int64_t *word) { ++*static_cast<volatile std::int64_t *>(word); }
HOLDFAST_PURE static void allocate() { plain::allocate(8); }
HOLDFAST_PURE static void begin_section() { plain::atomically([] {}); }
template <class Misuse>
static void harms_no_executor(Misuse misuse) {
  repeat([&] { call([=] { pure_here().is_executor ? misuse() : void(); }); });
  await_progress();
}

static void no_refusal_harms_the_executor() {
  start_crowd(3);
  const long fare = price(getpid());
  repeat([&] { CHECK(call([fare] { return price(fare); }) == fare); });
  repeat([] { CHECK(call([] { return first_number(); }) == 1); });
  std::int64_t *const seat = word_at(seat_at(OWN_SEAT));
  harms_no_executor([=] { touch(seat); });
  harms_no_executor([] { allocate(); });
  harms_no_executor([] { begin_section(); });
  harms_no_executor([=] { *seat = !std::realloc(word_at(*seat + HF_SPACE_BASE), 8); });
  harms_no_executor([] { throw; });
}

CROWD_MAIN(CASE(blocks_in_the_caller_and_in_an_executor), CASE(no_call_writes_the_executors_variables),
           CASE(no_call_reads_the_executors_variables), CASE(no_refusal_harms_the_executor))
