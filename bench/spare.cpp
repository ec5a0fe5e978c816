// What spare bytes cost: an old and a new build take turns to update one struct, against a struct that has none. And what it
// costs each to open the root for the first time, beside 100 others.
//
//   g++ -std=c++20 -O2 bench/spare.cpp $(pkg-config --cflags --libs holdfast) -o spare
//   ./spare holdfast-local/cluster.toml
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <holdfast.hpp>

using Clock = std::chrono::steady_clock;
using holdfast::Section;
using holdfast::Space;

namespace fixed {
struct Truck {
  long miles, litres, unused;
};
}
namespace older {
struct Truck {
  long miles;
  holdfast::Spare<16> spare;
};
}
namespace newer {
struct Truck {
  long miles, litres;
  holdfast::Spare<8> spare;
};
}

constexpr int update_count = 2000, other_roots = 100;

static double ms_since(Clock::time_point began) { return std::chrono::duration<double, std::milli>(Clock::now() - began).count(); }

template <class Truck>
holdfast::Ptr<Truck> open(const char *cluster, const std::string &root, const char *who) {
  const Space space(cluster);
  const Clock::time_point began = Clock::now();
  const auto truck = space.run_read_only([&](Section &section) { return section.root<Truck>(root.c_str()); });
  std::printf("%-36s %8.2f ms\n", who, ms_since(began));
  return truck;
}

// Returns whether no update was lost.
template <class Old, class New>
bool take_turns(const Space &space, holdfast::Ptr<Old> as_old, holdfast::Ptr<New> as_new, const char *who) {
  const Clock::time_point began = Clock::now();
  for (int nth = 0; nth < update_count; nth += 2) {
    space.run([&](Section &section) {
      Old truck = section.load(as_old);
      ++truck.miles;
      section.store(as_old, truck);
    });
    space.run([&](Section &section) {
      New truck = section.load(as_new);
      ++truck.litres;
      section.store(as_new, truck);
    });
  }
  std::printf("%-36s %8.2f ms\n", who, ms_since(began) / update_count);
  const New truck = space.run_read_only([&](Section &section) { return section.load(as_new); });
  return truck.miles == update_count / 2 && truck.litres == update_count / 2;
}

int main(int argc, char **argv) {
  if (argc != 2) return std::fputs("usage: spare CLUSTER_FILE\n", stderr), 2;
  const Space space(argv[1]);
  const std::string name = "bench/spare/" + std::to_string(getpid()) + "/";
  space.run([&](Section &section) {
    for (int nth = 0; nth < other_roots; ++nth) section.set_root((name + std::to_string(nth)).c_str(), section.make(0L));
    section.set_root((name + "fixed").c_str(), section.make(fixed::Truck{}));
    section.set_root((name + "grown").c_str(), section.make(older::Truck{}));
  });
  space.run([&](Section &section) { section.record_layout<newer::Truck>((name + "grown").c_str()); });
  const auto plain = open<fixed::Truck>(argv[1], name + "fixed", "opening, with no spare bytes");
  const auto as_new = open<newer::Truck>(argv[1], name + "grown", "opening, in the new build");
  const auto as_old = open<older::Truck>(argv[1], name + "grown", "opening, in the old build");
  const bool is_right = take_turns(space, plain, plain, "an update, with no spare bytes") &&
                        take_turns(space, as_old, as_new, "an update, by both builds in turn");
  std::puts(is_right ? "verified" : "NOT VERIFIED: an update was lost");
  return !is_right;
}
