// Ways for a plain::call to read its process's memory, other than a load of an ordinary variable. Link with settings.cpp.
#include <holdfast/plain.hpp>

#include "../../c/crowd.h"
#include "../check.hpp"
#include "settings.hpp"

namespace plain = holdfast::plain;

static std::optional<holdfast::Space> attached;

static Settings changeable;
static char own_name[32];

static void begin_work() {
  space = attached.emplace(cluster_file).handle();
  plain::use(*attached);
  changeable = settings;
  snprintf(own_name, sizeof own_name, "of %d", getpid());
  CHECK(plain::atomically([] { return strcasecmp(own_name, "none"); }) != 0);
}
static void end_work() { attached.reset(); }
static void do_errand(int) {}

enum { RUNS_IN_A_WORKER, RUNS_IN_OWN_EXECUTOR };

static std::int64_t *word_at(hf_addr addr) { return reinterpret_cast<std::int64_t *>(addr); }
HOLDFAST_PURE static place pure_here() { return here(); }
HOLDFAST_PURE static void note_run() {
  if (here().is_executor) BUMP(board->marks[own_number >= 0 ? RUNS_IN_A_WORKER : RUNS_IN_OWN_EXECUTOR]);
}

static ticket take_ticket(hf_addr seat) {
  return plain::call(word_at(board->counter), [counter = word_at(board->counter), seat] { return ticket{(*counter)++, (*word_at(seat))++, pure_here()}; });
}

template <class Body>
static auto call(Body body) {
  return plain::call(word_at(board->counter), [counter = word_at(board->counter), body] {
    if (*counter >= 0) note_run();
    return body();
  });
}

// A stall of the workers can make this process the executor, for as long as it is attached. Runs there show nothing.
static void resign_if_executor() {
  if (!LOAD(board->marks[RUNS_IN_OWN_EXECUTOR])) return;
  end_work();
  STORE(board->marks[RUNS_IN_OWN_EXECUTOR], 0);
  begin_work();
  await_progress();
}

// Does `work` until its call has begun in a worker's executor a few times.
template <class Work>
static void repeat(Work work) {
  const std::int64_t enough = LOAD(board->marks[RUNS_IN_A_WORKER]) + 3;
  AWAIT((work(), resign_if_executor(), LOAD(board->marks[RUNS_IN_A_WORKER]) >= enough));
}

__attribute__((noipa)) static long pid_in(Settings copy) { return copy.pid; }

static void constants_of_another_file() {
  start_crowd(3);
  repeat([] { CHECK(call([] { return started_as; }) == getpid()); });
  repeat([] { CHECK(call([] { return Settings::first_pid; }) == getpid()); });
  repeat([] { CHECK(call([] { return pid_in(settings); }) == getpid()); });
  AWAIT(call([] { return answer == 42 && pure_here().is_executor; }));
}

static void copies_into_the_space() {
  start_crowd(3);
  const hf_addr to = fresh(sizeof(Settings));
  repeat([to] {
    call([to] { *reinterpret_cast<Settings *>(to) = changeable; });
    CHECK(peek(to) == getpid());
  });
  repeat([to, len = sizeof(Settings)] {
    call([to, len] { std::memcpy(word_at(to), &changeable, len); });
    CHECK(peek(to) == getpid());
  });
}

static void names_of_roots() {
  start_crowd(3);
  repeat([] {
    std::int64_t *const word = word_at(fresh(8));
    call([word] { plain::set_root(own_name, word); });
    CHECK(plain::atomically([] { return plain::root<std::int64_t>(own_name); }) == word);
    CHECK(call([] { return plain::root<std::int64_t>(own_name); }) == word);
  });
}

using Compare = int (*)(const char *, const char *);
__attribute__((noipa)) static int compare_by(Compare compare, const char *name) { return compare(own_name, name); }

static void a_library_function_through_a_pointer() {
  start_crowd(3);
  struct {
    char text[sizeof own_name];
  } name;
  std::memcpy(name.text, own_name, sizeof own_name);
  repeat([name] { CHECK(call([name] { return compare_by(strcasecmp, name.text); }) == 0); });
}

// The executor may be on another machine.
static void a_clock() {
  start_crowd(3);
  repeat([] { CHECK(!call([] { return std::chrono::steady_clock::now().time_since_epoch().count() > 0 && pure_here().is_executor; })); });
}

// Another thread of the executor's program may have set its zone for a moment.
static void a_time_zone() {
  start_crowd(3);
  const auto converts_in_executor = [] {
    const std::time_t midnight = 0;
    std::tm parts;
    return localtime_r(&midnight, &parts) && pure_here().is_executor;
  };
  repeat([&] { CHECK(!call(converts_in_executor)); });
}

HOLDFAST_PURE static long number_thread() {
  CHECK(!here().is_executor);
  return 7;
}
static thread_local const long thread_number = number_thread();

static void a_thread_locals_initialiser() {
  start_crowd(3);
  repeat([] { CHECK(call([] { return thread_number; }) == 7); });
}

CROWD_MAIN(CASE(a_thread_locals_initialiser), CASE(a_clock), CASE(a_time_zone), CASE(constants_of_another_file), CASE(copies_into_the_space), CASE(names_of_roots), CASE(a_library_function_through_a_pointer))
