// holdfast/plain.hpp, and the runtime behind it.
#include <algorithm>
#include <holdfast/plain.hpp>
#include <thread>

#include "check.hpp"

namespace plain = holdfast::plain;
using plain::atomically;

template <class T>
static T *in_space() {
  plain::use(ours());
  return reinterpret_cast<T *>(fresh(sizeof(T)));
}
static hf_addr at(const void *pointer) { return reinterpret_cast<hf_addr>(pointer); }

// A body that reads `*bait`, writes, and calls `interfere` loses its first try. These changes are not undone.
static std::int64_t *bait;
static int tries;
static void set_bait() { bait = in_space<std::int64_t>(), tries = 0; }
HOLDFAST_PURE __attribute__((noinline)) static void interfere(std::int64_t seen) noexcept {
  if (tries++ == 0) poke(at(bait), seen + 1);
}

struct Widths {
  std::uint8_t u1;
  std::uint16_t u2;
  std::uint32_t u4;
  std::uint64_t u8;
  float f;
  double d;
  long double e;
  __complex__ double cd;
  __int128 wide;
  int lanes __attribute__((vector_size(16)));
  char text[100];
  int numbers[64];
};

static void every_width_and_copy() {
  Widths *const shared = in_space<Widths>(), *const twin = in_space<Widths>();
  for (int turn = 0; turn < 2; ++turn) {
    atomically([=] {
      ++shared->u1, shared->u2 += 2, shared->u4 += 4, shared->u8 += 8, shared->wide += __int128{1} << 100;
      shared->f += 0.5f, shared->d += 0.25, shared->e += 0.125L, shared->cd += 1.5, shared->lanes += 3;
      for (int nth = 0; nth < 64; ++nth) shared->numbers[nth] += nth;
      std::memset(shared->text, '-', 50 + shared->u1);
      std::memcpy(shared->text, "plain pointers", 12 + shared->u1);
      std::memmove(shared->text + 1, shared->text, 12 + shared->u1);
      *twin = *shared;
    });
  }
  const Widths got = atomically([=] { return *twin; }, holdfast::Mode::read_only);
  CHECK(got.u1 == 2 && got.u2 == 4 && got.u4 == 8 && got.u8 == 16 && got.wide == __int128{1} << 101);
  CHECK(got.f == 1 && got.d == 0.5 && got.e == 0.25L && got.cd == 3.0 && got.lanes[3] == 6);
  CHECK(got.numbers[63] == 126 && peek(at(&twin->u8)) == 16);
  CHECK(std::strncmp(got.text, "pplain pointers--", 17) == 0 && std::strlen(got.text) == 52);
}

static long global_count;
static long *global_block;

static void a_restart_undoes_local_changes() {
  set_bait();
  long count = 0, array[40] = {}, *const written = in_space<long>();
  global_count = 0, global_block = new long(5);
  atomically([&] {
    ++count, ++global_count, ++array[*bait + 20];
    long *const next = new long(*global_block + 1);
    delete global_block;
    global_block = next;
    std::free(std::malloc(count));
    *written = count;
    interfere(*bait);
  });
  CHECK(tries == 2 && count == 1 && global_count == 1 && *global_block == 6 && array[20] == 0 && array[21] == 1);
}

enum class Throws { never, first, last };

static void change(std::int64_t *values, Throws when) {
  try {
    atomically([=] {
      if (when == Throws::first && values[1] >= 0) throw std::out_of_range("not begun");
      values[1] += 1;
      plain::add(&values[2], 1);
      delete plain::root<long>("spare");
      atomically([=] { plain::set_root("spare", new (plain::shared) long(values[1])); });
      if (when == Throws::last) throw std::out_of_range("half done");
    });
  } catch (const std::out_of_range &) {
  }
}

static void an_inner_exception_is_caught_only_before_a_change() {
  std::int64_t *const values = in_space<std::int64_t[4]>()[0];
  atomically([] { change(new (plain::shared) std::int64_t[4], Throws::never); });
  const size_t blocks = live_blocks();
  long runs = 0;
  const auto outer = [&](Throws when) {
    return atomically([&] {
      ++runs;
      values[0] = values[1] = 5;
      change(values, when);
      change(values, Throws::never);
      change(values, when);
      return atomically([=] { return values[0]; });
    });
  };
  CHECK(outer(Throws::first) == 5);
  THROWS(holdfast::Invalid, outer(Throws::last));
  change(values, Throws::last);
  CHECK(runs == 1 && peek(at(values + 1)) == 6 && peek(at(values + 2)) == 1 && live_blocks() == blocks);
  CHECK(atomically([] { return *plain::root<long>("spare"); }) == 6);
}

static void exceptions_drop_the_writes_and_are_never_stale() {
  set_bait();
  std::int64_t *const value = in_space<std::int64_t>();
  try {
    atomically([=] {
      *value = 1;
      interfere(*bait);
      if (*bait == 0) throw std::out_of_range("stale");
      throw std::out_of_range("current");
    });
    CHECK(false);
  } catch (const std::out_of_range &error) {
    CHECK(std::string(error.what()) == "current" && tries == 2 && peek(at(value)) == 0);
  }

  // A restart from a commit after a handler, and then from inside one.
  for (const bool inside : {false, true}) {
    set_bait();
    atomically([=] {
      try {
        if (*bait >= 0) throw std::out_of_range("caught inside");
      } catch (...) {
        const std::int64_t seen = *bait;
        interfere(seen);
        if (inside && seen == 0) plain::restart_on_change();
        *value += seen;
      }
    });
    CHECK(tries == 2 && peek(at(value)) == 1 + inside);
  }
  CHECK(std::uncaught_exceptions() == 0 && !std::current_exception());
}

struct Rule {
  virtual long apply(long *value) { return *value; }
};
struct Doubling : Rule {
  long apply(long *value) override { return *value *= 2; }
};
static long negate(long *value) { return *value = -*value; }
static Doubling doubling;
Rule *rule = &doubling;
long (*function)(long *) = negate;

static void calls_through_pointers_and_the_standard_algorithms() {
  long *const heap = in_space<long[20]>()[0];
  for (long count = 1; count <= 20; ++count) {
    atomically([=] {
      heap[count - 1] = count * 7 % 20;
      std::push_heap(heap, heap + count);
    });
  }
  CHECK(atomically([=] { return rule->apply(heap), function(heap); }) == -38);
}

// Before C++20, the headers leave most of std::string to the library.
static void local_strings() {
  set_bait();
  std::string log = "a log that is too long to be kept in the string itself";
  const std::string before = log;
  const std::string line = atomically([&] {
    std::string line = "bait " + std::to_string(*bait) + std::string(30, '.');
    line.replace(line.find('.'), 29, "!").insert(0, line.substr(0, 2));
    log += line;
    interfere(*bait);
    *bait += line.compare(before) > 0;
    return line;
  });
  CHECK(tries == 2 && line == "babait 1!." && log == before + line && peek(at(bait)) == 2);
}

template <std::uint64_t Tag>
struct Tagged {
  static constexpr std::uint64_t holdfast_tag = Tag;
};

static void failures_come_out_of_atomically() {
  std::int64_t *const value = in_space<std::int64_t>();
  long local = 0;
  THROWS(holdfast::NoSpace, atomically([&] { local = *value = 1, plain::allocate(SIZE_MAX / 2); }));
  THROWS(holdfast::Invalid, atomically([&] { local = 1, plain::deallocate(value + 1); }));
  THROWS(holdfast::Invalid, atomically([&] { local = *value = 1; }, holdfast::Mode::read_only));
  atomically([] { plain::set_root("tagged", new (plain::shared) Tagged<1>); });
  THROWS(holdfast::Invalid, atomically([&] { local = *value = 1, plain::root<Tagged<2>>("tagged"); }));
  CHECK(local == 0 && peek(at(value)) == 0);
}

static std::int64_t *turn;

static void threads_wait_for_their_turn() {
  turn = in_space<std::int64_t>();
  in_threads(4, [](void *number) {
    for (int round = 0; round < 5; ++round) {
      atomically([=] {
        if (*turn % 4 != reinterpret_cast<std::int64_t>(number)) plain::restart_on_change();
        ++*turn;
      });
    }
    return number;
  });
  CHECK(peek(at(turn)) == 20);
}

MAIN(CASE(every_width_and_copy), CASE(a_restart_undoes_local_changes),
     CASE(an_inner_exception_is_caught_only_before_a_change), CASE(exceptions_drop_the_writes_and_are_never_stale),
     CASE(calls_through_pointers_and_the_standard_algorithms), CASE(local_strings),
     CASE(failures_come_out_of_atomically),
     CASE(threads_wait_for_their_turn))
