// Dijkstra's search on a road graph of linked objects: in local memory, by a Section's `load` and by plain pointers, all from one template.
//
// usage: search CLUSTER_FILE SEED ROUNDS < GRAPH.gr
#include <cstdio>
#include <holdfast/plain.hpp>
#include <queue>
#include <random>

#include "timing.hpp"

namespace {

using holdfast::Mode;
using holdfast::Ptr;
using holdfast::Section;

template <class T>
using Raw = T *;

template <template <class> class Pointer>
struct Junction {
  struct Road {
    Pointer<Junction> to;
    std::int64_t length;
  };
  Pointer<Road> roads;
  std::int32_t road_count, id;
  std::int32_t longitude, latitude;
};

using Roads = std::vector<std::vector<std::pair<int, std::int64_t>>>;
using Distances = std::vector<std::int64_t>;
constexpr std::int64_t unreached = INT64_MAX;

// Settles the nearest `count` junctions, and returns the sum of their distances. It leaves `distances` as it found them.
// `field(pointer, member)` reads one field.
template <class At, class Field>
std::int64_t search(At source, std::size_t count, Distances &distances, Field field) {
  using Node = typename std::iterator_traits<At>::value_type;
  using Road = typename Node::Road;
  using Entry = std::pair<std::int64_t, At>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  std::vector<int> reached{field(source, &Node::id)};
  distances[reached[0]] = 0;
  queue.push({0, source});
  std::int64_t sum = 0;
  while (count > 0 && !queue.empty()) {
    const auto [distance, at] = queue.top();
    queue.pop();
    if (distance > distances[field(at, &Node::id)]) continue;
    sum += distance;
    --count;
    const auto first = field(at, &Node::roads), end = first + field(at, &Node::road_count);
    for (auto road = first; road != end; ++road) {
      const At to = field(road, &Road::to);
      const int id = field(to, &Node::id);
      const std::int64_t further = distance + field(road, &Road::length);
      if (further >= distances[id]) continue;
      if (distances[id] == unreached) reached.push_back(id);
      distances[id] = further;
      queue.push({further, to});
    }
  }
  for (const int id : reached) distances[id] = unreached;
  return sum;
}

Roads read_roads() {
  Roads roads;
  for (char line[256]; std::fgets(line, sizeof line, stdin);) {
    int from, to, length;
    if (std::sscanf(line, "p sp %d", &from) == 1) roads.resize(from);
    if (std::sscanf(line, "a %d %d %d", &from, &to, &length) == 3) roads.at(from - 1).push_back({to - 1, length});
  }
  return roads;
}

// The junctions are one array, and each one's roads are a block.
template <class At, class Allocate, class Store>
void link(const Roads &roads, At junctions, Allocate allocate, Store store) {
  using Node = typename std::iterator_traits<At>::value_type;
  for (int id = 0; id < static_cast<int>(roads.size()); ++id) {
    const int count = roads[id].size();
    const auto own = allocate(std::max(count, 1));
    for (int nth = 0; nth < count; ++nth) store(own + nth, typename Node::Road{junctions + roads[id][nth].first, roads[id][nth].second});
    store(junctions + id, Node{own, count, id, 0, 0});
  }
}

Ptr<Junction<Ptr>> load(const holdfast::Space &space, const Roads &roads) {
  return space.load([&](Section &section) {
    const auto junctions = section.alloc<Junction<Ptr>>(roads.size());
    link(roads, junctions, [&](int count) { return section.alloc<Junction<Ptr>::Road>(count); }, [&](auto to, auto value) { section.store(to, value); });
    return junctions;
  });
}

constexpr auto plainly = [](auto *at, auto member) { return at->*member; };

}  // namespace

int main(int, char **argv) {
  const holdfast::Space space(argv[1]);
  holdfast::plain::use(space);
  const Roads roads = read_roads();
  auto *const local = new Junction<Raw>[roads.size()];
  link(roads, local, [](int count) { return new Junction<Raw>::Road[count]; }, [](auto *to, auto value) { *to = value; });
  const Ptr<Junction<Ptr>> shared = load(space, roads);
  auto *const plain = reinterpret_cast<Junction<Raw> *>(shared.addr());

  std::mt19937 dice(std::stoi(argv[2]));
  Distances kept(roads.size(), unreached);
  std::puts("| junctions settled | distances | local, ms | `load` | plain | `load`, recent | plain, recent |\n|---|---|---|---|---|---|---|");
  for (const std::size_t count : {roads.size(), roads.size() / 10, roads.size() / 100}) {
    for (const bool is_kept : {true, false}) {
      std::vector<double> local_ms, by_ptr[2], by_plain[2];
      for (int round = 0; round < std::stoi(argv[3]); ++round) {
        const auto from = [&, source = dice() % roads.size()](auto junctions, auto field) {
          Distances fresh(is_kept ? 0 : roads.size(), unreached);
          return search(junctions + source, count, is_kept ? kept : fresh, field);
        };
        const auto by_section = [&](Section &section) { return from(shared, [&](auto at, auto member) { return section.load(at.field(member)); }); };
        const std::int64_t right = from(local, plainly);
        const double base = warm_seconds(right, [&] { return from(local, plainly); });
        local_ms.push_back(base * 1e3);
        for (const bool is_recent : {false, true}) {
          const holdfast::Access access = is_recent ? holdfast::recent(std::chrono::seconds(10)) : Mode::read_only;
          by_ptr[is_recent].push_back(warm_seconds(right, [&] { return space.run(by_section, access); }) / base);
          by_plain[is_recent].push_back(warm_seconds(right, [&] { return holdfast::plain::atomically([&] { return from(plain, plainly); }, access); }) / base);
        }
      }
      std::printf("| %zu | %s | %.2f | %.2f | %.2f | %.2f | %.2f |\n", count, is_kept ? "kept" : "fresh", median(local_ms), median(by_ptr[0]),
                  median(by_plain[0]), median(by_ptr[1]), median(by_plain[1]));
      std::fflush(stdout);
    }
  }
}
