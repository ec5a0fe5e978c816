// holdfast.hpp under `ulimit -v`, with no room for a mirror of the space.
#include <sys/resource.h>

#include <fstream>

#include "check.hpp"

using holdfast::Ptr;
using holdfast::Section;

struct Load {
  long weight;
};

struct Van {
  long parcels;
  Load load;
};

struct Point {
  long x, y;
};
struct Stop : Point {
  long due[6];
  HOLDFAST_FIELDS(Stop, x, y, due);
};

// Returns two pages.
static hf_addr limit_addresses() {
  ours();
  std::size_t pages_in_use = 0;
  std::ifstream("/proc/self/statm") >> pages_in_use;
  const rlim_t bytes = pages_in_use * sysconf(_SC_PAGESIZE) + hf_space_bytes(space) * 3 / 4;
  const rlimit limit{bytes, bytes};
  CHECK(setrlimit(RLIMIT_AS, &limit) == 0);
  return fresh(2 * HF_PAGE_SIZE);
}

static void follow_the_part_first(Ptr<Van> van) {
  ours().run([&](Section &) {
    const long &weight = van.field(&Van::load)->weight;
    van->load.weight += 10, van->parcels = weight;
  });
}

static void most_objects_need_no_mirror() {
  const hf_addr pages = limit_addresses();
  const Ptr<Van> within(pages + 64), across(pages + HF_PAGE_SIZE - 8);
  follow_the_part_first(within);
  CHECK(peek(within.addr()) == 10);
  ours().run([&](Section &) {
    const Load &load = across->load;
    across.field(&Van::load)->weight = 5;
    across->parcels = load.weight;
  });
  CHECK(peek(across.addr()) == 5);
  const Ptr<Point> points(fresh(1000 * sizeof(Point)));
  ours().run([&](Section &) {
    for (int nth = 0; nth < 1000; ++nth) (points + nth)->x = nth;
  });
  CHECK(peek((points + 999).addr()) == 999);
}

static void a_whole_across_pages_follows_its_part() {
  const Ptr<Van> across(limit_addresses() + HF_PAGE_SIZE - 8);
  follow_the_part_first(across);
  CHECK(peek(across.addr()) == 10);
}

// It is longer than what is reserved around its first element.
static void a_long_array_of_bases_may_be_scanned() {
  constexpr long count = 20 * MIB / sizeof(Point);
  limit_addresses();
  ours().load([&](Section &section) {
    const Ptr<Point> points = section.alloc<Point>(count);
    for (long nth = 0; nth < count; nth += 2) CHECK((points + nth)->x == 0);
    section.free(points);
  });
}

static void a_long_array_follows_its_element() {
  const Ptr<Load> loads(fresh(64 * MIB));
  limit_addresses();
  ours().run([&](Section &) { loads->weight = 1, loads.borrow(64 * MIB / sizeof(Load)); });
}

MAIN(CASE(a_long_array_of_bases_may_be_scanned),
     CASE(a_long_array_follows_its_element), CASE(most_objects_need_no_mirror), CASE(a_whole_across_pages_follows_its_part))
