// Several processes keep one set of parcels in every kind of container, and are killed as they do. See suite/containers.rs.
#include <thread>

#include "common.hpp"

struct Depot {
  static constexpr long kept = 60;

  long next = 0;
  holdfast::deque<long> arrivals;
  holdfast::priority_queue<long, holdfast::vector<long>, std::greater<>> oldest;
  holdfast::map<holdfast::string, holdfast::vector<long>> routes;
  holdfast::unordered_map<long, holdfast::string> names;
  holdfast::unordered_set<holdfast::string> known;
  holdfast::set<long> numbers;

  void turn_over() {
    arrivals.push_back(next);
    oldest.push(next);
    routes[name_of(next)].assign(next % 9, next);
    names[next] = name_of(next);
    known.insert(name_of(next));
    numbers.insert(next);
    if (++next <= kept) return;
    const long gone = oldest.top();
    oldest.pop();
    arrivals.pop_front();
    routes.erase(names.at(gone));
    known.erase(names.at(gone));
    names.erase(gone);
    numbers.erase(gone);
  }

  bool is_whole() const {
    const std::size_t count = std::min(next, kept);
    bool is_so = arrivals.size() == count && oldest.size() == count && routes.size() == count && names.size() == count &&
                 known.size() == count && numbers.size() == count;
    auto leaving = oldest;
    for (std::size_t nth = 0; is_so && nth < count; ++nth, leaving.pop()) {
      const long number = next - count + nth;
      is_so = arrivals[nth] == number && leaving.top() == number && names.at(number) == name_of(number) && numbers.count(number) &&
              known.count(name_of(number)) && routes.at(name_of(number)) == holdfast::vector<long>(number % 9, number);
    }
    return is_so;
  }
};

static Depot *open_depot() {
  plain::use(ours());
  return atomically([] { return plain::root_or_create<Depot>("depot"); });
}

static void work() {
  Depot *const depot = open_depot();
  std::atomic<long> confirmed{0};
  std::thread worker([&] {
    for (;; ++confirmed) {
      if (confirmed % 2) atomically([=] { depot->turn_over(); });
      else plain::call(depot, [=] { depot->turn_over(); });
    }
  });
  for (long due = 25;; due += 25) {
    while (confirmed < due) usleep(1000);
    CHECK(atomically([=] { return depot->is_whole(); }, holdfast::Mode::read_only));
    request("25 more are saved");
    due = confirmed;
  }
}

static void audit_and_delete() {
  Depot *const depot = open_depot();
  const Depot copy = atomically([=] { return *depot; });
  CHECK(copy.is_whole());
  atomically([=] { delete depot; });
  CHECK(live_blocks() == 0);
  printf("%ld", copy.next);
}

MAIN(CASE(work), CASE(audit_and_delete))
