// Space::call at a busy line, in processes of one build that differ in what their lambda reads. Every ticket has the value that
// its run read, and note_ticket checks that.
#include <set>
#include <string>
#include <vector>

// No comparison of elements alone tells two of these apart.
struct Tariff {
  long surcharge, bands[3];
  const long *begin() const { return bands; }
  const long *end() const { return bands + 3; }
};
struct Derived : std::vector<long> {
  long surcharge;
};
struct Matrix {
  long columns;
  std::vector<long> cells;
  auto begin() const { return cells.begin(); }
  auto end() const { return cells.end(); }
};
struct ByZone {
  long width;
  bool operator()(long one, long other) const { return one / width < other / width; }
};

static Tariff tariff{0, {100, 200, 300}};
static Derived derived{{100}, 1};
static Matrix matrix{1, {0, 1, 2, 3}};
static std::set<long, ByZone> zones({0}, ByZone{1});
static int price() { return tariff.surcharge + derived.surcharge + matrix.cells[matrix.columns] + zones.count(1); }
#define BUILD price()

#include "../../c/crowd.h"
#include "../check.hpp"

using holdfast::Section;
using Word = holdfast::Ptr<std::int64_t>;

static std::optional<holdfast::Space> attached;

static void begin_work() {
  const std::string differs_in = getenv("DIFFERS_IN") ? getenv("DIFFERS_IN") : "";
  if (differs_in == "field") tariff.surcharge = 10;
  if (differs_in == "derived") derived.surcharge = 20;
  if (differs_in == "shape") matrix.columns = 3;
  if (differs_in == "order") zones = std::set<long, ByZone>({0}, ByZone{2});
  space = attached.emplace(cluster_file).handle();
}
static void do_errand(int) {}
static void end_work() { attached.reset(); }

static ticket next(Section &section, hf_addr seat) {
  ticket got;
  holdfast::check(next_ticket(section.handle(), board->counter, seat, &got, BUILD));
  return got;
}

static ticket take_ticket(hf_addr seat) {
  static thread_local hf_addr own_seat;
  own_seat = seat;
  return attached->call_keyed(seat, Word(board->counter), [](Section &section) { return next(section, own_seat); });
}

struct FlatTyre {
  std::string where;
};

static void exceptions_reach_the_caller_as_they_are() {
  const hf_addr seat = seat_at(OWN_SEAT);
  const auto call = [](const auto &body) { attached->call(board->counter, body); };
  try {
    call([=](Section &section) { next(section, seat), throw FlatTyre{std::string(100, 'x')}; });
    CHECK(false);
  } catch (const FlatTyre &tyre) {
    CHECK(tyre.where == std::string(100, 'x'));
  }
  THROWS(holdfast::Invalid, call([=](Section &section) { next(section, seat), section.load(Word(8)); }));
  THROWS(holdfast::Invalid, call([=](Section &section) { next(section, seat), section.commit(); }));
  THROWS(holdfast::Invalid, call([=](Section &) { take_ticket(seat); }));
  THROWS(holdfast::Invalid, call([=](Section &) { attached->run([](Section &) {}); }));
}

static void any_capture_and_any_result_will_do() {
  const std::string text(100, 'x');
  const auto made = attached->call(board->counter, [&](Section &section) {
    return std::make_unique<std::string>(section.load(Word(board->counter)) < 0 ? "" : text);
  });
  CHECK(*made == text);
}

static void lambdas_read_their_callers_variables() {
  for (const char *differs_in : {"nothing", "field", "derived", "shape", "order"}) {
    CHECK(setenv("DIFFERS_IN", differs_in, true) == 0);
    start_worker();
  }
  await_calls_in_their_own_threads();
  exceptions_reach_the_caller_as_they_are();
  any_capture_and_any_result_will_do();
}

CROWD_MAIN(CASE(lambdas_read_their_callers_variables))
