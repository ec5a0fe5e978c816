// How much a search inside a writing section delays a feed that updates what it reads, with and without plain::snapshot_read.
//
//   g++ -O2 bench/searches.cpp $(pkg-config --cflags --libs holdfast-plain) -o searches
//   ./searches holdfast-local/cluster.toml
#include <atomic>
#include <holdfast/plain.hpp>
#include <thread>

namespace plain = holdfast::plain;
using Clock = std::chrono::steady_clock;

// Each is on a line of its own.
struct Roads {
  long weight;
  char apart[120];
  long dispatches;
};

constexpr int dispatch_count = 100;
int tries;

HOLDFAST_PURE void take_as_long_as_a_search() {
  ++tries;
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
}

// `read` runs the search.
template <class Read>
void measure(const char *name, Read read) {
  Roads *const roads = plain::atomically([] { return new (plain::shared) Roads{}; });
  std::atomic<bool> is_over = false;
  long updates = 0;
  std::thread feed([&] {
    for (; !is_over; ++updates) plain::atomically([=] { ++roads->weight; });
  });
  const auto search = [=] {
    const long weight = roads->weight;
    take_as_long_as_a_search();
    return weight;
  };
  tries = 0;
  const Clock::time_point began = Clock::now();
  for (int nth = 0; nth < dispatch_count; ++nth) plain::atomically([&] { roads->dispatches += read(search) >= 0; });
  is_over = true;
  feed.join();
  const std::chrono::duration<double> took = Clock::now() - began;
  const Roads saved = plain::atomically([=] { return *std::unique_ptr<Roads>(roads); });
  if (saved.weight != updates || saved.dispatches != dispatch_count) throw std::logic_error("WRONG: the space differs from what was committed");
  std::printf("%s,%.2f,%.0f\n", name, 1.0 * tries / dispatch_count, updates / took.count());
}

int main(int argc, char **argv) try {
  if (argc < 2) throw std::invalid_argument("usage: searches CLUSTER_FILE");
  const holdfast::Space space(argv[1]);
  plain::use(space);
  std::printf("search,tries_per_dispatch,feed_commits_per_s\n");
  measure("inner read-only section", [](auto search) { return plain::atomically(search, holdfast::Mode::read_only); });
  measure("snapshot_read", [](auto search) { return plain::snapshot_read(search); });
} catch (const std::exception &error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
