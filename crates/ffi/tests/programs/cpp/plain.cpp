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

static void a_bare_block_restarts_too() {
  set_bait();
  std::int64_t *const total = in_space<std::int64_t>();
  global_count = 0;
  long count = 0, stale = 0;
  __transaction_atomic {
    ++global_count, ++count;
    if (*bait == 0) stale = 1;
    *total += *bait + 10;
    interfere(*bait);
  }
  CHECK(tries == 2 && global_count == 1 && count == 1 && stale == 0 && peek(at(total)) == 11);
}

__attribute__((noinline, transaction_safe)) static void change_and_cancel(std::int64_t *values, long *local, bool cancel) {
  __transaction_atomic {
    values[1] += 1, *local += 1;
    plain::add(&values[2], 1);
    delete plain::root<long>("spare");
    plain::set_root("spare", new (plain::shared) long(values[1]));
    if (cancel) __transaction_cancel;
  }
}

static void an_inner_block_cancels_alone() {
  std::int64_t *const values = in_space<std::int64_t[4]>()[0];
  atomically([] { change_and_cancel(new (plain::shared) std::int64_t[4], &global_count, false); });
  const size_t blocks = live_blocks();
  const long local = atomically([=] {
    long local = 0;
    values[0] = values[1] = 5;
    change_and_cancel(values, &local, true);
    change_and_cancel(values, &local, false);
    change_and_cancel(values, &local, true);
    return local + atomically([=] { return values[0]; });
  });
  CHECK(local == 6 && peek(at(values + 1)) == 6 && peek(at(values + 2)) == 1 && live_blocks() == blocks);
  change_and_cancel(values, &global_count, true);
  CHECK(peek(at(values + 1)) == 6 && atomically([] { return *plain::root<long>("spare"); }) == 6);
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
  virtual long apply(long *value) transaction_safe { return *value; }
};
struct Doubling : Rule {
  long apply(long *value) transaction_safe override { return *value *= 2; }
};
static long negate(long *value) transaction_safe { return *value = -*value; }
static Doubling doubling;
Rule *rule = &doubling;
long (*function)(long *) transaction_safe = negate;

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

static void failures_come_out_of_atomically() {
  std::int64_t *const value = in_space<std::int64_t>();
  long local = 0;
  THROWS(holdfast::NoSpace, atomically([&] { local = *value = 1, plain::allocate(SIZE_MAX / 2); }));
  THROWS(holdfast::Invalid, atomically([&] { local = 1, plain::deallocate(value + 1); }));
  THROWS(holdfast::Invalid, atomically([&] { local = *value = 1; }, holdfast::Mode::read_only));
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

MAIN(CASE(every_width_and_copy), CASE(a_restart_undoes_local_changes), CASE(a_bare_block_restarts_too),
     CASE(an_inner_block_cancels_alone), CASE(exceptions_drop_the_writes_and_are_never_stale),
     CASE(calls_through_pointers_and_the_standard_algorithms), CASE(failures_come_out_of_atomically),
     CASE(threads_wait_for_their_turn))
