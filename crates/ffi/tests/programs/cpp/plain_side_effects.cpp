// errno, signgam, scratch memory and reads ahead, which a program does not think of as its section's effects.
#include <malloc.h>

#include <cmath>
#include <holdfast/plain.hpp>
#include <list>
#include <numeric>

#include "check.hpp"

namespace plain = holdfast::plain;
using plain::atomically;

static long *in_space() {
  plain::use(ours());
  return reinterpret_cast<long *>(fresh(8));
}

static void undo_the_section() { plain::set_root("refused", &cluster_file); }

char digits[] = "40";
double negative = -0.5, positive = 3;

static void a_static_may_follow_a_conversion() {
  long *const room = in_space();
  atomically([=] {
    *room = -std::stoi(digits + 1 + *room);
    static const int most = std::stoi(digits) + std::toupper(digits[1]) - '0';
    *room += most;
  });
  CHECK(atomically([=] { return *room; }) == 40);
}

// As another thread would.
HOLDFAST_PURE static double set_the_sign() { return std::lgamma(positive); }

static void others_may_set_signgam() {
  long *const number = in_space();
  THROWS(holdfast::Invalid, atomically([=] { *number = std::lgamma(negative), set_the_sign(), undo_the_section(); }));
}

HOLDFAST_PURE static std::size_t heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

static void scratch_memory_is_released_while_the_section_runs() {
  long *const total = in_space();
  std::list<long> older(1000, 1);
  const auto search = [&] {
    for (int round = 0; round < 100; ++round) {
      std::vector<long> distances(1 << 18, 0);
      std::list<long> open(1000, round);
      distances[digits[0] + round] = 1;
      *total += distances[digits[0] + round] + std::accumulate(open.begin(), open.end(), 0L);
      older.pop_front(), older.push_back(round), older.front() += 1;
    }
    return heap_bytes();
  };
  THROWS(holdfast::Invalid, atomically([&] { search(), undo_the_section(); }));
  CHECK(older == std::list<long>(1000, 1));
  const std::size_t before = heap_bytes();
  CHECK(atomically(search) < before + 50 * MIB);
  CHECK(older.size() == 1000 && older.back() == 99 && atomically([=] { return *total; }) == 100 + 4950 * 1000);
}

__attribute__((noinline)) long toll_if_due(const long &toll, bool is_due) { return is_due ? toll : 7; }

static void a_reference_is_not_read_ahead_outside_a_section() { CHECK(toll_if_due(*in_space(), positive < 0) == 7); }

MAIN(CASE(a_reference_is_not_read_ahead_outside_a_section),
     CASE(a_static_may_follow_a_conversion), CASE(others_may_set_signgam), CASE(scratch_memory_is_released_while_the_section_runs))
