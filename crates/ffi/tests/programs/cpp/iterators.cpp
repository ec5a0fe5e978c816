// holdfast::Ptr as an iterator, in plain sections. Most cases do the same to a local array, and compare.
#include <holdfast/plain.hpp>
#include <numeric>
#include <random>

#include "check.hpp"

namespace plain = holdfast::plain;
using holdfast::Mode;
using holdfast::Ptr;
using holdfast::Section;

#if __cplusplus >= 202002L
static_assert(std::random_access_iterator<Ptr<long>> && std::sortable<Ptr<long>>);
#endif

constexpr int count = 300;

template <class Make, class Work>
static void check_against_local(Make make, Work work) {
  std::minstd_rand random(1);
  std::vector<decltype(make(0))> local;
  for (int nth = 0; nth < count; ++nth) local.push_back(make(static_cast<int>(random() % 100)));
  const auto shared = ours().run([](Section &section) { return section.alloc<decltype(make(0))>(count); });
  plain::use(ours());
  CHECK(plain::atomically([&] { return std::copy(local.begin(), local.end(), shared); }) - shared == count);
  CHECK(plain::atomically([&] { return work(shared, shared + count); }) == work(local.data(), local.data() + count));
  CHECK(plain::atomically([&] { return decltype(local)(shared, shared + count); }, Mode::read_only) == local);
}

static long number(int seed) { return seed; }

static void it_moves_and_compares_as_a_pointer_does() {
  check_against_local(number, [](auto first, auto last) {
    auto at = first;
    const std::vector<long> seen{*++at, *at++, *at, *--at, *at--, *(at += 7), *(at -= 2), at[-1], *(2 + at), *(last - 1), first - at};
    return std::pair(seen, first < at && at > first && at <= at && at >= at && !(last <= at));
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
    std::stable_sort(first + 20, last);
    std::sort(first, last);
    return std::tuple(std::is_sorted(first, last), std::lower_bound(first, last, wanted) - first, std::count(first, last, wanted), std::max_element(first, last) - first);
  };
  check_against_local(number, work);
  check_against_local([](int seed) { return Stop{seed / 3, seed}; }, work);
  check_against_local([](int seed) { return std::pair(seed % 7, 0.5 * seed); }, work);
  check_against_local(number, [](auto first, auto last) { return std::iota(first + 9, last, 4), std::accumulate(first, last, 0L); });
}

static void borrowed_objects_are_an_ordinary_array() {
  const Ptr<Stop> stops(fresh(count * sizeof(Stop)));
  plain::use(ours());
  plain::atomically([&] {
    stops[1].town = 5;
    Stop *const all = stops.borrow(count);
    for (int nth = 0; nth < count; ++nth) all[nth].due = count - nth;
    std::sort(all, all + count, [](const auto &a, const auto &b) { return a.due < b.due; });
    stops[0] = Stop{1, 9};
    all[2].town = all[0].town;
  });
  const auto both = [&] { return std::pair(stops.borrow(count)[2], stops[count - 2]); };
  CHECK(plain::atomically(both, Mode::read_only) == std::pair(Stop{3, 9}, Stop{count - 1, 5}));
  THROWS(holdfast::Invalid, plain::atomically([&] { stops.borrow(SIZE_MAX / 2); }));
}

static void a_ptr_leads_through_a_ptr() {
  const Ptr<Ptr<Stop>> table(fresh(16));
  const Ptr<Stop> stops(fresh(2 * sizeof(Stop)));
  plain::use(ours());
  plain::atomically([=] {
    table[1] = stops;
    ++table[1];
    table[1]->town = 4;
  });
  ours().run([=](Section &section) { CHECK(!section.load(table) && section.load(table + 1) == stops + 1 && section.load(stops + 1).town == 4); });
}

MAIN(CASE(it_moves_and_compares_as_a_pointer_does), CASE(what_it_points_to_changes_as_a_variable_does), CASE(the_standard_algorithms_work),
     CASE(borrowed_objects_are_an_ordinary_array), CASE(a_ptr_leads_through_a_ptr))
