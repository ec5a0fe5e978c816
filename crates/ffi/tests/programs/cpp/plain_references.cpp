// What is kept alive by a count of references: older shared_ptrs, and exceptions behind a std::exception_ptr.
#include <holdfast/plain.hpp>
#include <thread>

#include "check.hpp"
#include "restarts.hpp"

namespace plain = holdfast::plain;
using plain::atomically;

static long *in_space() {
  plain::use(ours());
  return reinterpret_cast<long *>(fresh(8));
}

static void undo_the_section() { plain::set_root("refused", &cluster_file); }

__attribute__((noipa)) static long value_of(std::shared_ptr<const long> rate) { return *rate; }

static void an_older_shared_ptr_may_be_copied() {
  long *const total = in_space();
  auto rate = std::make_shared<long>(3);
  std::vector<std::shared_ptr<long>> kept;
  std::weak_ptr<long> watcher;
  const auto work = [&] {
    const auto copy = rate;
    *total += value_of(copy);
    *total += std::weak_ptr(copy).use_count();
    kept.assign(3, rate), watcher = rate;
    ++*total;
    kept.pop_back(), rate.reset();
  };
  THROWS(holdfast::Invalid, atomically([&] { work(), undo_the_section(); }));
  CHECK(rate.use_count() == 1 && kept.empty() && watcher.expired());
  restarts.force();
  atomically(work);
  CHECK(!rate && watcher.use_count() == 2 && atomically([=] { return *total; }) == 6);
  THROWS(int, atomically([&] { rate = kept[0], throw 1; }));
  CHECK(watcher.use_count() == 3);
  kept.clear(), rate.reset();
  CHECK(watcher.expired());
}

static void other_threads_may_copy_it_too() {
  plain::use(ours());
  static const auto rate = std::make_shared<long>(3);
  in_threads(4, [](void *) -> void * {
    for (int nth = 0; nth < 500; ++nth) {
      std::shared_ptr<long> copy;
      THROWS(holdfast::Invalid, atomically([&] { copy = rate, undo_the_section(); }));
      CHECK(!copy && value_of(atomically([] { return value_of(rate), rate; })) == 3);
    }
    return nullptr;
  });
  CHECK(rate.use_count() == 1);
}

static long live_errors;
struct Late : std::runtime_error {
  explicit Late(long minutes) : std::runtime_error("late"), minutes(5, minutes) { ++live_errors; }
  Late(const Late &other) : std::runtime_error(other), minutes(other.minutes) { ++live_errors; }
  ~Late() override { --live_errors; }
  std::vector<long> minutes;
};

static long minutes_in(const std::exception_ptr &error) try {
  std::rethrow_exception(error);
} catch (const Late &late) {
  return late.minutes[4];
}

static void an_exception_may_be_kept() {
  long *const total = in_space();
  std::exception_ptr older = std::make_exception_ptr(Late(100)), caught, made;
  const auto work = [&] {
    try {
      throw Late(++*total);
    } catch (...) {
      caught = std::current_exception();
      ++*total;
    }
    made = std::make_exception_ptr(Late(10));
    const std::exception_ptr copy = std::exchange(older, caught);
    for (const std::exception_ptr &each : {caught, made, copy}) *total += minutes_in(each);
    *total += bool(std::current_exception());
  };
  THROWS(holdfast::Invalid, atomically([&] { work(), undo_the_section(); }));
  CHECK(live_errors == 1 && !caught && !made && minutes_in(older) == 100);
  restarts.force();
  atomically(work);
  CHECK(live_errors == 2 && minutes_in(older) == 1 && minutes_in(made) == 10 && atomically([=] { return *total; }) == 113);
  restarts.force();
  THROWS(Late, atomically([&] { ++*total, std::rethrow_exception(made); }));
  older = caught = made = nullptr;
  CHECK(live_errors == 0);
  THROWS(holdfast::Invalid, atomically([] { new (plain::shared) auto(std::make_exception_ptr(1)); }));
}

static void or_nested_in_another() {
  long *const total = in_space();
  restarts.force();
  atomically([=] {
    try {
      try {
        throw Late(++*total);
      } catch (...) {
        std::throw_with_nested(std::range_error("no route"));
      }
    } catch (const std::exception &error) {
      try {
        std::rethrow_if_nested(error);
      } catch (const Late &late) {
        *total += late.minutes[0];
      }
    }
  });
  CHECK(live_errors == 0 && atomically([=] { return *total; }) == 2);
}

MAIN(CASE(an_older_shared_ptr_may_be_copied), CASE(other_threads_may_copy_it_too), CASE(an_exception_may_be_kept), CASE(or_nested_in_another))
