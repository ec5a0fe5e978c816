// holdfast/collections.hpp: takes over what Rust wrote, and leaves its own for Rust. See suite/collections.rs.
#include <holdfast/collections.hpp>

#include "check.hpp"

using holdfast::Section;

struct Parcel {
  std::uint32_t weight, zone, label;
  HOLDFAST_FIELDS(Parcel, weight, zone, label);
};

struct Depot {
  holdfast::Array<Parcel> parcels;
  holdfast::Map<std::uint32_t, Parcel> by_label;
  holdfast::Queue<Parcel> exact;
  holdfast::ShardedQueue<Parcel> sharded;
  holdfast::Map<std::string, Parcel> by_name;
};

static const std::uint32_t PARCELS = 1000;

static Parcel parcel(std::uint32_t label) { return {label * 7 % 100, label % 5, label}; }
static std::string name_of(std::uint32_t label) { return std::string(label % 50, 'x') + std::to_string(label); }
static bool is(const Parcel &found, std::uint32_t label) {
  const Parcel expected = parcel(label);
  return std::memcmp(&found, &expected, sizeof expected) == 0;
}

static void reads_what_rust_wrote() {
  ours().run([](Section &section) {
    const Depot depot = section.load(section.root<Depot>("from rust"));
    CHECK(depot.parcels.size() == PARCELS && depot.by_label.entries(section).size() == PARCELS);
    CHECK(depot.sharded.entries(section).size() == PARCELS);
    const auto [some, cursor] = depot.by_name.scan(section, {}, 100);
    CHECK(some.size() >= 100 && some.size() + depot.by_name.scan(section, cursor, PARCELS).entries.size() == PARCELS);
    for (const auto &[name, named] : some) CHECK(name == name_of(named.label));
    depot.exact.push(section, 500, parcel(7));
    CHECK(depot.exact.reprioritize(section, 500, parcel(7), 0) && depot.exact.remove(section, 0, parcel(7)));
    std::vector<bool> seen(PARCELS);
    for (std::uint32_t label = 0; label < PARCELS; ++label) {
      CHECK(is(depot.parcels.get(section, label), label) && is(section.load(depot.parcels.at(section, label)), label));
      CHECK(is(depot.by_label.remove(section, label).value(), label) && !depot.by_label.get(section, label));
      CHECK(is(depot.by_name.get(section, name_of(label)).value(), label));
      CHECK(depot.exact.peek(section).value().first == label + 1);
      CHECK(is(depot.exact.pop(section).value().second, PARCELS - 1 - label));
      seen.at(depot.sharded.pop(section).value().second.label) = true;
    }
    CHECK(seen == std::vector<bool>(PARCELS, true));
    CHECK(!depot.exact.pop(section) && !depot.sharded.pop(section, std::chrono::milliseconds(20)));
    depot.parcels.destroy(section);
    depot.by_label.destroy(section);
    depot.exact.destroy(section);
    depot.sharded.destroy(section);
    depot.by_name.destroy(section);
  });
}

static void writes_for_rust() {
  ours().run([](Section &section) {
    Depot depot;
    depot.parcels = depot.parcels.create(section, PARCELS);
    depot.by_label = depot.by_label.create(section);
    depot.exact = depot.exact.create(section);
    depot.sharded = depot.sharded.create(section, 7);
    depot.by_name = depot.by_name.create(section);
    for (std::uint32_t label = 0; label < PARCELS; ++label) {
      depot.parcels.set(section, label, parcel(label));
      CHECK(!depot.by_label.insert(section, label, parcel(0)));
      CHECK(is(depot.by_label.insert(section, label, parcel(label)).value(), 0));
      depot.by_name.insert(section, name_of(label), parcel(label));
      depot.exact.push(section, PARCELS - label, parcel(label));
      depot.sharded.push(section, label, parcel(label));
    }
    section.set_root("from c++", section.make(depot));
  });
}

static void a_missing_key_is_not_an_empty_value() {
  ours().run([](Section &section) {
    const auto map = holdfast::Map<int, std::optional<int>>::create(section);
    CHECK(!map.get(section, 1) && !map.insert(section, 1, std::nullopt) && map.get(section, 1));
    map.destroy(section);
  });
}

static void an_element_is_located_after_the_commit() {
  const auto array = ours().run([](Section &section) { return holdfast::Array<int>::create(section, 3); });
  const auto last = ours().run([=](Section &section) { return array.at(section, 2); });
  Section ended(ours());
  ended.commit();
  CHECK(array.at(ended, 2) == last);
  THROWS(holdfast::Invalid, array.at(ended, 3));
}

template <class Create, class Use>
static void expect_stale_handle_refused(Create create, Use use) {
  const auto gone = ours().run(create);
  // A small one takes its own section's freed block, and a large one the lowest gap.
  auto next = gone;
  int made = 0;
  do {
    next = ours().run([&](Section &section) { return next.destroy(section), create(section); });
    CHECK(++made < 100);
  } while (std::memcmp(&gone, &next, sizeof(hf_addr)) != 0);
  THROWS(holdfast::Invalid, ours().run([&](Section &section) { use(section, gone); }));
  ours().run([&](Section &section) { use(section, next), next.destroy(section); });
}

static void a_stale_handle_is_refused_where_another_collection_lies() {
  expect_stale_handle_refused([](Section &section) { return holdfast::Array<int>::create(section, 3); },
                              [](Section &section, auto array) { array.set(section, 0, 7); });
  expect_stale_handle_refused([](Section &section) { return holdfast::Map<long, long>::create(section, 100'000); },
                              [](Section &section, auto map) { map.insert(section, 7, 7); });
  expect_stale_handle_refused([](Section &section) { return holdfast::ShardedQueue<int>::create(section, 4000); },
                              [](Section &section, auto queue) { queue.push(section, 7, 7); });
}

// Most of these are created with more elements than they have.
static void small_arrays_of_aligned_elements_are_live() {
  struct alignas(512) Aligned {
    int number;
  };
  ours().run([](Section &section) {
    for (int nth = 0; nth < 8; ++nth) {
      const auto array = holdfast::Array<Aligned>::create(section, 1);
      array.set(section, 0, {nth});
      CHECK(array.at(section, 0).addr() % 512 == 0 && array.get(section, 0).number == nth);
    }
  });
}

static void many_entries_are_popped_at_once() {
  ours().run([](Section &section) {
    const auto queue = holdfast::Queue<int>::create(section);
    for (int nth = 0; nth < 100; ++nth) queue.push(section, 100 - nth, nth);
    const auto popped = queue.pop_many(section, 70);
    CHECK(popped.size() == 70 && popped.front().second == 99 && popped.back().first == 70);
    CHECK(queue.approximate_size(section) == 30 && queue.pop_many(section, 70).size() == 30);
  });
}

static void a_queues_calls_need_no_section() {
  const auto queue = ours().run([](Section &section) { return holdfast::Queue<int>::create(section); });
  for (int nth = 0; nth < 2; ++nth) queue.call_push(ours(), 9 - nth, nth);
  const auto job = queue.call_claim(ours()).value();
  CHECK(job.priority == 8 && job.value == 1 && queue.call_pop(ours()).value().first == 9);
  CHECK(!queue.call_pop(ours(), std::chrono::milliseconds(10)) && !queue.call_claim(ours()));
  ours().run([&](Section &section) { queue.complete(section, job); });
  THROWS(holdfast::Invalid, ours().run([&](Section &) { queue.call_push(ours(), 0, 0); }));
}

static void misuse_throws() {
  const auto gone = ours().run([](Section &section) { return holdfast::Array<int>::create(section, 3); });
  ours().run([=](Section &section) { gone.set(section, 0, 7), gone.destroy(section); });
  THROWS(holdfast::Invalid, ours().run([=](Section &section) { gone.get(section, 0); }));
  THROWS(holdfast::Invalid, ours().run([=](Section &section) { gone.set(section, 0, 8); }));
  THROWS(holdfast::Invalid, ours().run([](Section &section) { holdfast::Queue<int>().pop(section); }));
  THROWS(holdfast::Invalid, ours().run([](Section &section) { holdfast::Array<int>::create(section, 3).get(section, 3); }));
  THROWS(holdfast::Invalid, ours().run([](Section &section) {
    const auto stored = section.make(holdfast::Queue<int>::create(section));
    section.load(holdfast::Ptr<holdfast::Queue<Parcel>>(stored.addr())).entries(section);
  }));
}

MAIN(CASE(reads_what_rust_wrote), CASE(writes_for_rust), CASE(a_missing_key_is_not_an_empty_value),
     CASE(an_element_is_located_after_the_commit), CASE(misuse_throws), CASE(many_entries_are_popped_at_once),
     CASE(a_queues_calls_need_no_section),
     CASE(a_stale_handle_is_refused_where_another_collection_lies), CASE(small_arrays_of_aligned_elements_are_live))
