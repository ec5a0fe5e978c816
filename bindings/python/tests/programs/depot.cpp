// `depot fill NAME` stores data for Python to read, and `depot report NAME` prints what Python has made of it.
// `depot tally NAME` opens a root that Python declared.
#include <holdfast/collections.hpp>
#include <holdfast/containers.hpp>
#include <iostream>

namespace plain = holdfast::plain;

struct Parcel {
  bool is_fragile;
  double kilos;
  char code[6];
  int offset : 5;
  unsigned zone : 7;
  Parcel *next;
  HOLDFAST_FIELDS(Parcel, is_fragile, kilos, code, offset, zone, next);
};

struct alignas(16) Wide {
  int number;
};

struct Depot {
  Parcel *first;
  holdfast::Map<std::string, Parcel *> by_name;
  holdfast::Queue<int> due;
  holdfast::string town, motto;
  holdfast::vector<short> docks;
  holdfast::map<int, int> rates;
  holdfast::deque<long> log;
  holdfast::list<holdfast::set<holdfast::string>> crews{{"Bo", "Al"}, {}};
  holdfast::unordered_map<int, Wide> bays{{1, {2}}, {3, {4}}};
  holdfast::priority_queue<int> waiting;
  std::optional<std::chrono::seconds> some{30}, none;
};

struct Tally {
  std::int8_t small;
  double mean;
  std::uint16_t counts[3];
};

void fill(const std::string &name) {
  Depot *depot = plain::root_or_create<Depot>(name.c_str());
  plain::atomically([=] {
    Parcel *last = new (plain::shared) Parcel{false, 0.25, "LAST", 15, 1, nullptr};
    depot->first = new (plain::shared) Parcel{true, 12.5, "NY-1", -3, 100, last};
    depot->by_name = depot->by_name.create();
    depot->by_name.insert("last", last);
    depot->due = depot->due.create();
    depot->due.push(4, -40);
    depot->town = "Rye";
    depot->motto = "too long to lie within the string";
    depot->docks = {3, -1, 4};
    for (int nth = 0; nth < 100; ++nth) {
      depot->rates[nth * 37 % 100] = -(nth * 37 % 100);
      depot->log.push_back(nth), depot->log.push_front(-1 - nth);
    }
    depot->waiting.push(6), depot->waiting.push(8);
  });
}

void report(const std::string &name) {
  Depot *depot = plain::root_or_create<Depot>(name.c_str());
  const Parcel first = plain::atomically([=] { return *depot->first; });
  const Parcel added = plain::atomically([=] { return *depot->by_name.get("added").value(); });
  const int due = plain::atomically([=] { return depot->due.pop()->second; });
  const short dock = plain::atomically([=] { return depot->docks[1]; });
  std::cout << first.offset << ' ' << first.zone << ' ' << added.code << ' ' << added.kilos << ' ' << due << ' ' << dock;
}

void tally(const std::string &name) {
  Tally *stored = plain::root_or_create<Tally>(name.c_str());
  const Tally tally = plain::atomically([=] { return *stored; });
  std::cout << int{tally.small} << ' ' << tally.mean << ' ' << tally.counts[2];
}

void count(const std::string &name) { plain::root_or_create<Tally>(name.c_str(), Tally{-1, 2.5, {1, 2, 3}}); }

int main(int, char **argv) {
  const holdfast::Space space("holdfast-local/cluster.toml");
  plain::use(space);
  const std::string command = argv[1];
  (command == "fill" ? fill : command == "report" ? report : command == "count" ? count : tally)(argv[2]);
}
