// Pure constructors and destructors run in each try, and a restart puts back only their objects.
#include <atomic>
#include <holdfast/plain.hpp>

#include "../check.hpp"
#include "../restarts.hpp"
#include "parts.hpp"

using holdfast::plain::atomically;

// Runs `body` in each of several tries, and returns what the last gave.
template <class Body>
static long with_restarts(Body body) {
  holdfast::plain::use(ours());
  long *const word = reinterpret_cast<long *>(fresh(8));
  made = destroyed = 0;
  restarts.force();
  atomically([&] { *word = body(); });
  CHECK(restarts.count > 1);
  return atomically([=] { return *word; });
}

static long tries() { return restarts.count + 1; }

struct Guard {
  HOLDFAST_PURE Guard() { ++made; }
  HOLDFAST_PURE ~Guard() { ++destroyed; }
};

struct Timer : Guard {
  std::chrono::steady_clock::time_point start;
  std::optional<int> laps;
  std::atomic<int> stops{0};
  HOLDFAST_PURE Timer() : start(std::chrono::steady_clock::now()) {}
  HOLDFAST_PURE ~Timer() {}
};

static void guards_run_in_each_try() {
  with_restarts([] {
    const Guard guard;
    const Timer timer;
    return 0;
  });
  CHECK(made == 2 * tries() && destroyed == 2 * tries());
}

struct Inline {
  long value;
  HOLDFAST_PURE explicit Inline(long value) : value(value) { ++made; }
  HOLDFAST_PURE ~Inline() { ++destroyed; }
};

template <class Number>
static void an_older_object_is_put_back() {
  std::optional<Number> number(1);
  CHECK(with_restarts([&] { return number.emplace(number->value + 1).value; }) == 2);
  CHECK(number->value == 2 && made == tries() && destroyed == tries());
}

struct Shape {
  virtual long corners() const { return 0; }
  virtual ~Shape() = default;
};

struct Named {
  virtual long letters() const { return 0; }
  HOLDFAST_PURE virtual ~Named() {}
};

struct Square : Shape, Named {
  long corners() const override { return 4; }
  long letters() const override { return 6; }
  HOLDFAST_PURE ~Square() override { ++destroyed; }
};

static void virtual_tables_are_put_back() {
  for (const int way : {0, 1, 2, 3}) {
    Square *const square = new Square;
    Shape *volatile const shape = square;
    Named *volatile const named = square;
    const long sum = with_restarts([&] {
      const long sum = shape->corners() + named->letters();
      if (way == 0) delete shape;
      if (way == 1) delete named;
      if (way == 2) shape->~Shape();
      if (way == 3) named->~Named();
      return sum;
    });
    CHECK(sum == 10 && destroyed == tries());
  }
}

struct Padded {
  long value;
  char last;
  HOLDFAST_PURE Padded() : value(1), last(1) {}
};

struct Neighbours {
  [[no_unique_address]] Padded padded;
  char tries = 0;
  HOLDFAST_PURE void count() { ++tries; }
};

static void what_lies_in_the_padding_is_left_alone() {
  static_assert(sizeof(Neighbours) == sizeof(Padded));
  Neighbours neighbours;
  with_restarts([&] {
    new (&neighbours.padded) Padded;
    neighbours.count();
    return 0;
  });
  CHECK(neighbours.tries == tries());
}

MAIN(CASE(guards_run_in_each_try), CASE(an_older_object_is_put_back<Inline>), CASE(an_older_object_is_put_back<Foreign>),
     CASE(an_older_object_is_put_back<Marked>), CASE(virtual_tables_are_put_back), CASE(what_lies_in_the_padding_is_left_alone))
