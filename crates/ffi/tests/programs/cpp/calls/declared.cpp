// Processes of one build whose lambda reads a variable in which they differ. Every ticket has the value that its run read, and
// note_ticket checks that.
#include <map>
#include <set>
#include <string>
#include <unordered_set>
#include <vector>

static std::map<std::string, std::vector<int>> settings;
#define BUILD settings.at("builds").back()

#include "../../c/crowd.h"
#include "../check.hpp"

using holdfast::depends_on;
using Word = holdfast::Ptr<std::int64_t>;

static std::optional<holdfast::Space> attached;

static std::int64_t &calls_run_elsewhere() { return board->marks[0]; }

static void begin_work() {
  settings["builds"] = {0, getenv("BUILD") ? atoi(getenv("BUILD")) : 1};
  attached = getenv("DECLARES") ? holdfast::Space(cluster_file, depends_on(settings)) : holdfast::Space(cluster_file);
  space = attached->handle();
}
static void do_errand(int) {}
static void end_work() { attached.reset(); }

static ticket take_ticket(hf_addr seat_addr) {
  const Word counter(board->counter), seat(seat_addr);
  const ticket got = attached->call(counter, [=](holdfast::Section &) {
    const ticket next{*counter, *seat, here()};
    *counter = next.number + 1;
    *seat = next.earlier_calls + 1;
    return next;
  });
  if (got.where.pid != own_pid) BUMP(calls_run_elsewhere());
  return got;
}

static void start_two_of_each() {
  for (const char *build : {"1", "2"}) {
    CHECK(setenv("BUILD", build, true) == 0);
    start_crowd(2);
  }
  await_progress();
}

static void undeclared() {
  start_two_of_each();
  CHECK(LOAD(calls_run_elsewhere()) == 0);
}

static void declared() {
  CHECK(setenv("DECLARES", "1", true) == 0);
  start_two_of_each();
  AWAIT(LOAD(calls_run_elsewhere()) > 0);
}

static void values() {
  using std::string;
  struct Rate {
    int cents, zones[3];
  };
  CHECK(depends_on(string(99, 'a'), 1.5).state == depends_on(string(99, 'a'), 1.5).state);
  CHECK(depends_on(string("ab"), string("c")).state != depends_on(string("a"), string("bc")).state);
  CHECK(depends_on(Rate{1, {2, 3, 4}}).state != depends_on(Rate{1, {2, 3, 5}}).state);
  CHECK(depends_on(std::optional<int>()).state != depends_on(std::optional<int>(0)).state);
  CHECK(depends_on(std::vector<bool>{true}, "text").state != depends_on(std::vector<bool>{false}, "text").state);
}

struct Tariff {
  long surcharge, bands[2];
  const long *begin() const { return bands; }
  const long *end() const { return bands + 2; }
};
struct Matrix {
  long columns;
  std::vector<long> cells;
  auto begin() const { return cells.begin(); }
  auto end() const { return cells.end(); }
};
struct Derived : std::vector<long> {
  long surcharge;
};
struct ByZone {
  long width;
  bool operator()(long one, long other) const { return one / width < other / width; }
};
struct Padded {
  char letter;
  long double number;
  short last;
};

// `make` gives a value for a number.
template <class Make>
static void check_tells_apart(Make make) {
  CHECK(depends_on(make(1)).state && depends_on(make(1)).state == depends_on(make(1)).state);
  CHECK(depends_on(make(1)).state != depends_on(make(2)).state);
}

struct WithAnonymous {
  long first;
  __extension__ struct {
    long x, y;
  };
};

static void whole_values() {
  check_tells_apart([](long number) { return WithAnonymous{1, {2, number}}; });
  check_tells_apart([](long number) { return Tariff{number, {1, 2}}; });
  check_tells_apart([](long number) { return std::vector<Matrix>{{number, {1, 2}}}; });
  check_tells_apart([](long number) { return std::set<long, ByZone>({0}, ByZone{number}); });
  check_tells_apart([](long number) { return std::unordered_set<long, std::hash<long>, ByZone>(1, {}, ByZone{number}); });
  check_tells_apart([filling = 0](long number) mutable {
    std::vector<Padded> one(1);
    std::memset(static_cast<void *>(one.data()), ++filling, sizeof(Padded));
    one[0].letter = 'a', one[0].number = 1.5, one[0].last = number;
    return one;
  });
  // What cannot be seen whole is shared with nobody.
  CHECK(!depends_on(Derived{{100}, 1}).state);
  CHECK(!depends_on(std::set<long, bool (*)(long, long)>()).state);
}

CROWD_MAIN(CASE(whole_values), CASE(undeclared), CASE(declared), CASE(values))
