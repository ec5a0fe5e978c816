// holdfast::Ptr as an iterator. Most cases do the same to a local array, and compare.
#include <holdfast/collections.hpp>
#include <numeric>
#include <random>

#include "check.hpp"

using holdfast::Ptr;
using holdfast::Section;

#if __cplusplus >= 202002L
static_assert(std::random_access_iterator<Ptr<long>>);
#endif

constexpr int count = 300;

template <class Make, class Work>
static void check_against_local(Make make, Work work) {
  std::minstd_rand random(1);
  std::vector<decltype(make(0))> local;
  for (int nth = 0; nth < count; ++nth) local.push_back(make(static_cast<int>(random() % 100)));
  const auto shared = ours().run([&](Section &section) {
    const auto made = section.alloc<decltype(make(0))>(count);
    CHECK(std::copy(local.begin(), local.end(), made) - made == count);
    return made;
  });
  CHECK(ours().run([&](Section &) { return work(shared, shared + count); }) == work(local.data(), local.data() + count));
  CHECK(ours().run_read_only([&](Section &) { return decltype(local)(shared, shared + count); }) == local);
}

static long number(int seed) { return seed; }

static void it_moves_and_compares_as_a_pointer_does() {
  check_against_local(number, [](auto first, auto last) {
    auto at = first;
    const std::vector<long> seen{*++at, *at++, *at, *--at, *at--, *(at += 7), *(at -= 2), at[-1], *(2 + at), *(last - 1), first - at};
    CHECK(first < at && at > first && at <= at && at >= at && !(last <= at));
    return seen;
  });
}

static void what_it_points_to_changes_as_a_variable_does() {
  check_against_local(number, [](auto at, auto) {
    return std::vector<long>{*at += 1,   at[1] -= *at, at[2] *= 1.5, at[3] /= 2, at[4] %= 7, at[5] &= 6, at[6] |= 9,
                             at[7] ^= 5, at[8] <<= 2,  at[9] >>= 1,  ++at[10],   at[11]++,   --at[12],   at[13]--};
  });
}

struct Stop {
  int due, town;
  bool operator<(const Stop &other) const { return due < other.due; }
  bool operator==(const Stop &other) const { return due == other.due && town == other.town; }
};

static void the_standard_algorithms_work() {
  const auto work = [](auto first, auto last) {
    using Value = typename std::iterator_traits<decltype(first)>::value_type;
    const Value wanted = first[17];
    std::rotate(first, first + 31, last);
    std::partial_sort(first, first + 100, last);
    std::nth_element(first, first + 50, last);
    std::make_heap(first, last);
    std::sort(first, last, [](const Value &a, const Value &b) { return b < a; });
    std::sort(std::make_reverse_iterator(last), std::make_reverse_iterator(first + 200));
    std::reverse(first, last - 9);
    std::sort(first, last);
    CHECK(std::is_sorted(first, last));
    return std::tuple(std::lower_bound(first, last, wanted) - first, std::count(first, last, wanted), std::max_element(first, last) - first);
  };
  check_against_local(number, work);
  check_against_local([](int seed) { return Stop{seed / 3, seed}; }, work);
  check_against_local([](int seed) { return std::pair(seed % 7, 0.5 * seed); }, work);
  check_against_local(number, [](auto first, auto last) { return std::iota(first + 9, last, 4), std::accumulate(first, last, 0L); });
}

static void borrowed_objects_are_an_ordinary_array() {
  const Ptr<Stop> stops(fresh(count * sizeof(Stop)));
  ours().run([&](Section &) {
    (stops + 1)->town = 5;
    Stop *const all = stops.borrow(count);
    for (int nth = 0; nth < count; ++nth) all[nth].due = count - nth;
    std::sort(all, all + count, [](const auto &a, const auto &b) { return a.due < b.due; });
    CHECK((stops[count - 2] == Stop{count - 1, 5}));
    stops[0] = Stop{1, 9};
    all[2].town = all[0].town;
  });
  CHECK((ours().run_read_only([&](Section &) { return stops.borrow(count)[2]; }) == Stop{3, 9}));
  THROWS(holdfast::Invalid, ours().run([&](Section &) { stops.borrow(SIZE_MAX / 2); }));
}

static void a_ptr_leads_through_a_ptr() {
  ours().run([](Section &section) {
    const auto table = section.alloc<Ptr<Stop>>(2);
    table[1] = section.alloc<Stop>(2);
    ++table[1];
    table[1]->town = 4;
    CHECK(table[0] == nullptr && table[1] != table[0] && section.load(section.load(table + 1)).town == 4);
  });
}

static void pairs_can_be_stored() {
  using Leg = std::pair<int, long>;
  struct Trip {
    Leg legs[2];
    holdfast::Array<Leg> array;
    holdfast::Map<int, Leg> map;
    holdfast::Queue<Leg> queue;
  };
  const Leg leg(1, 2);
  ours().run([&](Section &section) {
    const Ptr<Trip> trip = section.make(
        Trip{{leg}, holdfast::Array<Leg>::create(section, 1), holdfast::Map<int, Leg>::create(section), holdfast::Queue<Leg>::create(section)});
    trip->legs[1] = leg;
    trip->array.set(section, 0, leg);
    trip->map.insert(section, 0, leg);
    trip->queue.push(section, 0, leg);
    section.set_root("trip", trip);
  });
  ours().run([&](Section &section) {
    const Trip trip = *section.root<Trip>("trip");
    CHECK(trip.legs[0] == leg && trip.legs[1] == leg && trip.array.get(section, 0) == leg);
    CHECK(trip.map.get(section, 0) == leg && trip.queue.pop(section)->second == leg);
  });
}

MAIN(CASE(it_moves_and_compares_as_a_pointer_does), CASE(what_it_points_to_changes_as_a_variable_does), CASE(the_standard_algorithms_work),
     CASE(borrowed_objects_are_an_ordinary_array), CASE(a_ptr_leads_through_a_ptr), CASE(pairs_can_be_stored))
