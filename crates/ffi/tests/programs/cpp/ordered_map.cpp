// OrderedMap against std::map: with a Section, with plain pointers, and in calls. Rust has made the root "schedule".
#include <holdfast/containers.hpp>
#include <holdfast/ordered_map.hpp>
#include <holdfast/sync.hpp>
#include <map>
#include <random>

#include "victim.hpp"

namespace plain = holdfast::plain;
using holdfast::OrderedMap;
using holdfast::Section;
using Key = std::array<std::int32_t, 2>;

struct Schedule {
  OrderedMap<Key, double> costs;
  holdfast::Lock lock;
  holdfast::Barrier barrier;
};

static void it_reads_what_rust_wrote() {
  plain::use(ours());
  const Schedule schedule = plain::atomically([] { return *plain::root<Schedule>("schedule"); });
  ours().run([&](Section &section) {
    const auto entries = schedule.costs.range_back(section, {{-1, 0}, {1, 0}});
    CHECK(entries.size() == 2 && entries[0].first == (Key{0, 0}) && entries[1].second == -1.0);
    schedule.costs.insert(section, {0, -5}, 0.5);
    CHECK(!schedule.lock.is_held(section));
    schedule.lock.release(section, schedule.lock.acquire(section).value());
    const auto member = schedule.barrier.join(section).value();
    schedule.barrier.arrive(section, member, 0);
    CHECK(schedule.barrier.wait(section, member, 0, {}));
  });
}

static void plain_sections_agree_with_a_model() {
  using Prices = OrderedMap<double, long>;
  plain::use(ours());
  const size_t before = live_blocks();
  const Prices prices = plain::atomically([] { return Prices::create(); });
  std::map<double, long> model;
  std::mt19937 random(1);
  for (long step = 0; step < 1500; ++step) {
    const double key = (double(random() % 2000) - 1000) / 4, high = key + random() % 100;
    if (step % 100 == 0) {
      std::map<double, long> batch;
      for (int nth = 0; nth < 200; ++nth) model[key + nth] = batch[key + nth] = step;
      plain::atomically([&] { prices.insert_many(batch); });
    } else if (step % 3 == 0) {
      CHECK(plain::atomically([=] { return prices.insert(key, step); }).has_value() == model.count(key));
      model[key] = step;
    } else if (step % 3 == 1) {
      CHECK(plain::atomically([=] { return prices.remove(key); }).has_value() == model.erase(key));
    } else {
      const Prices::Entries up(model.lower_bound(key), model.lower_bound(high));
      CHECK(plain::atomically([=] { return prices.range({key, high}); }) == up);
      Prices::Entries down(model.upper_bound(key), model.upper_bound(high));
      std::reverse(down.begin(), down.end());
      down.resize(std::min<size_t>(down.size(), 9));
      CHECK(plain::atomically([=] { return prices.range_back(Prices::Keys().after(key).through(high), 9); }) == down);
    }
  }
  CHECK(plain::atomically([=] { return prices.entries(); }) == Prices::Entries(model.begin(), model.end()));
  plain::atomically([=] { prices.destroy(); });
  CHECK(live_blocks() == before);
}

namespace older {
struct Truck {
  long miles;
  holdfast::Spare<8> spare;
};
}  // namespace older
namespace newer {
struct Truck {
  long miles, litres;
  bool operator==(const Truck &) const = default;
};
}  // namespace newer

template <class Truck>
struct Fleet {
  OrderedMap<long, Truck> trucks = trucks.create();
  long steps = 0;
};

// A step follows from its number, and has ten of these: a truck drives from one key to the other, if it is there. Most keys ascend.
static std::pair<long, long> move_of(long step, int nth) {
  std::minstd_rand random(step * 10 + nth + 1);
  random.discard(2);
  const long from = step * 40 - random() % 400;
  return {from, random() % 4 ? step * 40 + nth : -step * 40 - nth};
}

template <class Truck>
static void drive() {
  auto *fleet = plain::atomically([] { return plain::root<Fleet<Truck>>("fleet"); });
  plain::atomically([=] {
    const long step = fleet->steps++;
    for (int nth = 0; nth < 10; ++nth) {
      const auto [from, to] = move_of(step, nth);
      Truck truck = fleet->trucks.remove(from).value_or(Truck{});
      ++truck.miles;
      if constexpr (requires { truck.litres; }) truck.litres += step;
      fleet->trucks.insert(to, truck);
    }
  });
}

static void old_and_new_builds_that_are_killed_agree_with_a_model() {
  using Newer = Fleet<newer::Truck>;
  plain::use(ours());
  plain::root_or_create<Fleet<older::Truck>>("fleet");
  plain::atomically([] { plain::record_layout<Newer>("fleet"); });
  Newer *fleet = plain::atomically([] { return plain::root<Newer>("fleet"); });
  std::map<long, newer::Truck> model;
  std::mt19937 random(1);
  long step = 0;
  for (const bool is_new : {true, false, true}) {
    const long confirmed = step + kill_after(30 + random() % 30, [=](long) { is_new ? drive<newer::Truck>() : drive<older::Truck>(); });
    // This write settles the victim's last step, and skips one.
    const auto [made, found] = plain::atomically([=] { return std::pair(fleet->steps++, fleet->trucks.entries()); });
    CHECK(made == confirmed || made == confirmed + 1);
    for (; step < made; ++step) {
      for (int nth = 0; nth < 10; ++nth) {
        const auto [from, to] = move_of(step, nth);
        const newer::Truck truck = model[from];
        model.erase(from);
        model[to] = {truck.miles + 1, truck.litres + (is_new ? step : 0)};
      }
    }
    CHECK(found == decltype(found)(model.begin(), model.end()));
    ++step;
  }
}

struct Journal {
  OrderedMap<long, long> entries = entries.create();
};

static void calls_append_each_key_once() {
  plain::use(ours());
  plain::root_or_create<Journal>("journal");
  in_threads(16, [](void *) -> void * {
    Journal *journal = plain::root_or_create<Journal>("journal");
    for (int nth = 0; nth < 100; ++nth) {
      plain::call(journal, [=] {
        const auto last = journal->entries.range_back({}, 1);
        journal->entries.insert(last.empty() ? 0 : last[0].first + 1, nth);
      });
    }
    return nullptr;
  });
  const auto entries = plain::atomically([] { return plain::root<Journal>("journal")->entries.entries(); });
  CHECK(entries.size() == 1600 && entries.back().first == 1599);
}

MAIN(CASE(it_reads_what_rust_wrote), CASE(plain_sections_agree_with_a_model), CASE(calls_append_each_key_once),
     CASE(old_and_new_builds_that_are_killed_agree_with_a_model))
