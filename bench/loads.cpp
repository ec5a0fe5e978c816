// Times loads against the same work in local memory, and reads from a snapshot. Another attachment checks all that was loaded.
//
//   g++ -O2 bench/loads.cpp $(pkg-config --cflags --libs holdfast-plain) -o loads
//   ./loads holdfast-local/cluster.toml [ROADS.gr]
//
// ROADS.gr is a graph in DIMACS's format. Without one it makes a grid with about as many roads as New York. No time includes reading it.
#include <malloc.h>

#include <fstream>
#include <holdfast/collections.hpp>
#include <holdfast/containers.hpp>
#include <random>

namespace plain = holdfast::plain;
using holdfast::Mode;
using holdfast::Ptr;
using holdfast::Section;
using holdfast::Space;
using Word = std::uint64_t;

template <class Work>
double seconds_of(Work work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
}

void require(bool is_so) {
  if (!is_so) throw std::logic_error("WRONG: the space differs from what was loaded");
}

Word mix(Word one, Word other) { return (one * 0x9e3779b97f4a7c15 >> 7 ^ other) * 0xbf58476d1ce4e5b9; }

// ---- Roads ----

struct Roads {
  struct Arc {
    Word from, to, miles;
  };

  void add(Arc arc) {
    arcs.push_back(arc);
    town_count = std::max({town_count, arc.from + 1, arc.to + 1});
    checksum += mix(mix(arc.from, arc.to), arc.miles);
  }

  std::vector<Arc> arcs;
  Word town_count = 0, checksum = 0;
};

Roads read_roads(const std::string &path) {
  Roads roads;
  std::ifstream file(path);
  Roads::Arc arc;
  for (std::string line; std::getline(file, line);) {
    if (std::sscanf(line.c_str(), "a %lu %lu %lu", &arc.from, &arc.to, &arc.miles) == 3) roads.add(arc);
  }
  if (roads.arcs.empty()) throw std::runtime_error(path + " has no arcs");
  return roads;
}

Roads make_roads(std::mt19937_64 &random) {
  constexpr Word side = 514;
  Roads roads;
  for (Word town = 0; town + side < side * side; ++town) {
    for (const Word other : {town + 1, town + side}) {
      const Word miles = 1 + random() % 1000;
      if (miles <= 700) roads.add({town, other, miles}), roads.add({other, town, miles});
    }
  }
  return roads;
}

template <template <class> class To>
struct Town {
  struct Road {
    To<Town> to;
    To<Road> next;
    Word miles;
  };
  Word number;
  To<Road> roads;
};

template <class T>
using Raw = T *;

// Each town and each road is a block of its own.
struct Linked {
  using Road = Town<Raw>::Road;

  Linked(const Roads &roads, bool is_shared) : towns(roads.town_count) {
    for (Word number = 0; number < roads.town_count; ++number) towns[number] = make(Town<Raw>{number, nullptr}, is_shared);
    for (const auto &[from, to, miles] : roads.arcs) towns[from]->roads = make(Road{towns[to], towns[from]->roads, miles}, is_shared);
  }

  ~Linked() {
    for (Town<Raw> *town : towns) {
      for (Road *road = town->roads; road;) delete std::exchange(road, road->next);
      delete town;
    }
  }

  template <class T>
  static T *make(const T &value, bool is_shared) { return is_shared ? new (plain::shared) T(value) : new T(value); }

  Word checksum() const {
    Word sum = 0;
    for (const Town<Raw> *town : towns) {
      for (const Road *road = town->roads; road; road = road->next) sum += mix(mix(town->number, road->to->number), road->miles);
    }
    return sum;
  }

  holdfast::vector<Town<Raw> *> towns;
};

struct Vectors {
  Vectors(const Roads &roads, bool) : from_town(roads.town_count) {
    for (const auto &[from, to, miles] : roads.arcs) from_town[from].emplace_back(to, miles);
  }

  Word checksum() const {
    Word sum = 0;
    for (Word from = 0; from < from_town.size(); ++from) {
      for (const auto &[to, miles] : from_town[from]) sum += mix(mix(from, to), miles);
    }
    return sum;
  }

  holdfast::vector<holdfast::vector<std::pair<Word, Word>>> from_town;
};

// ---- Maps ----

struct Entries {
  Entries(std::mt19937_64 &random, std::size_t count) : pairs(count) {
    for (auto &[key, value] : pairs) key = random(), value = random(), checksum += mix(key, value);
  }

  std::vector<std::pair<Word, Word>> pairs;
  Word checksum = 0;
};

template <class Pairs>
Word checksum_of(const Pairs &pairs) {
  Word sum = 0;
  for (const auto &[key, value] : pairs) sum += mix(key, value);
  return sum;
}

struct StandardMap {
  StandardMap(const Entries &entries, bool) : map(entries.pairs.begin(), entries.pairs.end()) {}
  Word checksum() const { return checksum_of(map); }

  holdfast::unordered_map<Word, Word> map;
};

// ---- Timing ----

void report(const char *name, double local, double load, double free) { std::printf("%s,%.3f,%.3f,%.1f,%.3f\n", name, local, load, load / local, free); }

// Returns the local time.
template <class Data, class Input>
double time_plainly(const char *name, const Space &space, const Space &checker, const Input &input) {
  std::optional<Data> own;
  malloc_trim(0);
  const double local = seconds_of([&] { own.emplace(input, false); });
  Data *shared = nullptr;
  plain::use(space);
  const double load = seconds_of([&] { shared = plain::load([&] { return new (plain::shared) Data(input, true); }); });
  plain::use(checker);
  require(own->checksum() == input.checksum && plain::atomically([=] { return shared->checksum(); }, Mode::read_only) == input.checksum);
  report(name, local, load, seconds_of([=] { plain::atomically([=] { delete shared; }); }));
  return local;
}

void time_by_ptr(const Space &space, const Space &checker, const Roads &roads, double local) {
  using Road = Town<Ptr>::Road;
  std::vector<Ptr<Town<Ptr>>> towns(roads.town_count);
  const auto build = [&](Section &section) {
    for (Word number = 0; number < roads.town_count; ++number) towns[number] = section.make(Town<Ptr>{number, nullptr});
    for (const auto &[from, to, miles] : roads.arcs) {
      const Ptr<Ptr<Road>> first = towns[from].field(&Town<Ptr>::roads);
      section.store(first, section.make(Road{towns[to], section.load(first), miles}));
    }
  };
  const double load = seconds_of([&] { space.load(build); });
  const auto check_and_free = [&](Section &section) {
    Word sum = 0;
    for (const Ptr<Town<Ptr>> town : towns) {
      const Town<Ptr> from = section.load(town);
      for (Ptr<Road> next = from.roads; next;) {
        const Road road = section.load(next);
        sum += mix(mix(from.number, section.load(road.to).number), road.miles);
        section.free(std::exchange(next, road.next));
      }
    }
    for (const Ptr<Town<Ptr>> town : towns) section.free(town);
    require(sum == roads.checksum);
  };
  report("roads linked by Ptr", local, load, seconds_of([&] { checker.run(check_and_free); }));
}

void time_map(const char *name, const Space &space, const Space &checker, const Entries &entries, Word expected, double local) {
  holdfast::Map<Word, Word> map;
  const auto build = [&](Section &section) {
    map = map.create(section, expected);
    map.insert_many(section, entries.pairs);
  };
  const double load = seconds_of([&] { space.load(build); });
  require(checker.run_read_only([&](Section &section) { return checksum_of(map.entries(section)); }) == entries.checksum);
  report(name, local, load, seconds_of([&] { space.run([&](Section &section) { map.destroy(section); }); }));
}

void time_reads(const Space &space) {
  const Ptr<Word> one = space.run([](Section &section) { return section.make<Word>(1); });
  const auto time = [&](const char *name, holdfast::Access access, Word count) {
    Word sum = 0;
    const double seconds = seconds_of([&] {
      for (Word nth = 0; nth < count; ++nth) sum += space.run([&](Section &section) { return section.load(one); }, access);
    });
    require(sum == count);
    std::printf("%s,%.2f\n", name, seconds * 1e6 / count);
  };
  std::printf("\nsection that reads one word,us\n");
  time("read-only", Mode::read_only, 2'000);
  time("snapshot", space.snapshot(std::chrono::minutes(1)), 1'000'000);
  time("recent 100 ms", holdfast::recent(std::chrono::milliseconds(100)), 1'000'000);
  space.run([&](Section &section) { section.free(one); });
}

int main(int argc, char **argv) try {
  if (argc < 2) throw std::invalid_argument("usage: loads CLUSTER_FILE [ROADS.gr]");
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const Space space(argv[1]), checker(argv[1]);
  std::mt19937_64 random(std::random_device{}());
  std::printf("data,local_s,load_s,ratio,free_s\n");
  const Roads roads = argc > 2 ? read_roads(argv[2]) : make_roads(random);
  time_by_ptr(space, checker, roads, time_plainly<Linked>("roads linked by plain pointers", space, checker, roads));
  time_plainly<Vectors>("roads in vectors", space, checker, roads);
  const Entries entries(random, 2'000'000);
  const double local = time_plainly<StandardMap>("two million in an unordered_map", space, checker, entries);
  time_map("two million in a Map of that size", space, checker, entries, entries.pairs.size(), local);
  time_map("two million in a Map of no size", space, checker, entries, 0, local);
  time_reads(space);
} catch (const std::exception &error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
