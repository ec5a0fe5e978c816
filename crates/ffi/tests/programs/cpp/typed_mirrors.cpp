// What the mirrors behind `->` take from their process. Link with typed_library.cpp, as a shared library.
#include <sys/resource.h>

#include <fstream>
#include <string>

#include "check.hpp"
#include "typed_library.hpp"

using holdfast::Ptr;
using holdfast::Section;

static Ptr<Truck> new_truck() { return Ptr<Truck>(fresh(sizeof(Truck))); }

// How many mappings are writable and as long as the space. `ulimit -d` counts those in full, and `mlockall` fills them.
static std::size_t writable_spaces() {
  std::ifstream maps("/proc/self/maps");
  std::size_t count = 0;
  for (std::string line; std::getline(maps, line);) {
    unsigned long start, end;
    char rights[5];
    CHECK(sscanf(line.c_str(), "%lx-%lx %4s", &start, &end, rights) == 3);
    if (rights[1] == 'w') count += (end - start) / hf_space_bytes(space);
  }
  return count;
}

// Sets the limit of which mirrors get a quarter.
static void allow_mirrors(int resource, rlim_t count) {
  const rlim_t bytes = 4 * count * hf_space_bytes(space);
  const rlimit limit{bytes, bytes};
  CHECK(setrlimit(resource, &limit) == 0);
}

static void a_library_gets_a_mirror_for_each_section() {
  const Ptr<Truck> truck = new_truck();
  allow_mirrors(RLIMIT_AS, 16);
  for (int nth = 0; nth < 40; ++nth) ours().run([&](Section &) { deliver(truck); });
  CHECK(peek(truck.addr()) == 400);
}

static void no_mirror_outlasts_its_section() {
  const Ptr<Truck> truck = new_truck();
  ours().run([&](Section &) { truck->trips = 1; });
  CHECK(writable_spaces() == 0);
}

static void mirrors_leave_the_program_most_of_its_data_limit() {
  enum { SECTIONS = 4 };
  static pthread_barrier_t all_there;
  CHECK(pthread_barrier_init(&all_there, nullptr, SECTIONS) == 0);
  allow_mirrors(RLIMIT_DATA, 2);
  in_threads(SECTIONS, [](void *) -> void * {
    const Ptr<Truck> truck = new_truck();
    bool is_first_try = true;
    ours().run([&](Section &) {
      truck->trips = 1;
      if (!std::exchange(is_first_try, false)) return;
      pthread_barrier_wait(&all_there);
      CHECK(writable_spaces() <= 2);
      pthread_barrier_wait(&all_there);
    });
    return nullptr;
  });
}

static void an_open_section_counts_only_for_what_it_touches() {
  const Ptr<Truck> truck = new_truck();
  ours().run([&](Section &) {
    truck->trips = 1;
    CHECK(writable_spaces() == 0);
  });
}

MAIN(CASE(a_library_gets_a_mirror_for_each_section), CASE(no_mirror_outlasts_its_section),
     CASE(mirrors_leave_the_program_most_of_its_data_limit), CASE(an_open_section_counts_only_for_what_it_touches))
