// `->` to objects that do not end at their `sizeof`, and the addresses that it gives.
#include <malloc.h>

#include <array>
#include <random>

#include "check.hpp"

using holdfast::Mode;
using holdfast::Ptr;
using holdfast::Section;

struct Flexible {
  long count, stops[];
  HOLDFAST_FIELDS(Flexible, count, stops);
};
struct Unlisted {
  long count, stops[];
};
struct FromC {
  long count, stops[];
};
template <>
inline constexpr bool holdfast::allow_pointers<FromC> = true;
#ifdef __clang__
// It lets nothing derive from such a struct.
using ListedLater = Unlisted;
#else
struct ListedLater : Unlisted {
  HOLDFAST_FIELDS(ListedLater, count, stops);
};
#endif
struct WithUnion {
  union {
    long count;
    double distance;
  };
  long stops[];
};
struct Counted {
  long count;
};
struct WithBase : Counted {
  long stops[];
};
template <>
inline constexpr bool holdfast::allow_pointers<WithUnion> = true;
template <>
inline constexpr bool holdfast::allow_pointers<WithBase> = true;
struct Tree {
  long count;
  Ptr<Tree> children[];
};
struct OfOne {
  long count, stops[1];
};
struct ListedFirst {
  long count, stops[1];
  HOLDFAST_FIELDS(ListedFirst, stops, count);
};
struct EndsInOne {
  long plate;
  OfOne route;
};

template <class Route>
static void check_tail(long count, long lead) {
  for (const Mode mode : {Mode::writing, Mode::load}) {
    const auto fill = [=](Section &section) {
      const Ptr<Route> made((section.alloc<long>(lead + 1 + count) + lead).addr());
      made->count = count;
      for (long nth = 0; nth < count; ++nth) (&made->stops[0])[nth] = 100 + nth;
      return made;
    };
    const Ptr<Route> route = ours().run(fill, mode);
    const hf_addr last = route.addr() + 8 * count;
    CHECK(peek(last) == 99 + count);
    const auto last_stop = [=](Section &) -> long & { return (&route->stops[0])[route->count - 1]; };
    CHECK(ours().run_read_only(last_stop) == 99 + count && ours().run(last_stop, mode) == 99 + count);
    ours().call(route, [=](Section &section) { ++last_stop(section); });
    CHECK(peek(last) == 100 + count);
    ours().run([=](Section &section) { last_stop(section) = 0, section.alloc<char>(4 * MIB); }, mode);
    CHECK(peek(last) == 0);
  }
}

static void a_last_array_goes_on_to_the_end_of_its_block() {
  for (const long count : {3, 700, 40000}) {
    for (const long lead : {0, 1}) check_tail<Flexible>(count, lead), check_tail<OfOne>(count, lead);
  }
  check_tail<Flexible>(40000, 20000);
  check_tail<OfOne>(700, 20000);
  check_tail<ListedFirst>(700, 0);
  check_tail<FromC>(700, 1), check_tail<ListedLater>(700, 1);
  check_tail<WithUnion>(700, 1), check_tail<WithBase>(700, 1);
  const Ptr<Tree> tree(fresh(2 * HF_PAGE_SIZE));
  poke(tree.addr(), 700), poke(tree.addr() + 8 * 700, tree.addr());
  for (const Mode mode : {Mode::writing, Mode::read_only}) CHECK(ours().run([=](Section &) { return tree->children[tree->count - 1]; }, mode) == tree);
  const Ptr<EndsInOne> truck(fresh(64));
  ours().run([=](Section &) { truck->route.count = 5, (&truck->route.stops[0])[truck->route.count] = 7; });
  CHECK(peek(truck.addr() + 56) == 7);
}

#define TEN(n) n##0, n##1, n##2, n##3, n##4, n##5, n##6, n##7, n##8, n##9
struct OfHundred {
  long TEN(a), TEN(b), TEN(c), TEN(d), TEN(e), TEN(f), TEN(g), TEN(h), TEN(i), TEN(j);
};
struct OfHundredAndRest {
  long TEN(a), TEN(b), TEN(c), TEN(d), TEN(e), TEN(f), TEN(g), TEN(h), TEN(i), TEN(j), rest[];
};
template <>
inline constexpr bool holdfast::allow_pointers<OfHundredAndRest> = true;
struct HundredthIsOfOne {
  long count, a1, a2, a3, a4, a5, a6, a7, a8, TEN(b), TEN(c), TEN(d), TEN(e), TEN(f), TEN(g), TEN(h), TEN(i), TEN(j), stops[1];
};
template <>
inline constexpr bool holdfast::allow_pointers<HundredthIsOfOne> = true;
struct OfMore {
  long TEN(a), TEN(b), TEN(c), TEN(d), TEN(e), TEN(f), TEN(g), TEN(h), TEN(i), TEN(j), TEN(k);
};
template <>
inline constexpr bool holdfast::allow_pointers<OfHundred> = true;
template <>
inline constexpr bool holdfast::allow_pointers<OfMore> = true;

static void an_exempt_struct_may_have_any_number_of_fields() {
  const Ptr<OfHundred> hundred(fresh(sizeof(OfHundred)));
  const Ptr<OfMore> more(fresh(sizeof(OfMore)));
  ours().run([=](Section &) { hundred->j9 = 1, more->k9 = 2; });
  CHECK(peek(hundred.addr() + 8 * 99) == 1 && peek(more.addr() + 8 * 109) == 2);
  CHECK(ours().run([=](Section &) { return Ptr<OfHundredAndRest>(hundred.addr())->j9; }) == 1);
  const Ptr<HundredthIsOfOne> route(fresh(8 * 800));
  poke(route.addr(), 700), poke(route.addr() + 8 * 799, 5);
  CHECK(ours().run_read_only([=](Section &) { return (&route->stops[0])[route->count]; }) == 5);
}

static void an_array_of_one_may_be_just_that() {
  const Ptr<OfOne> all(fresh(50000 * sizeof(OfOne))), by_hand(HF_SPACE_BASE + hf_space_bytes(space) - sizeof(OfOne));
  ours().run([=](Section &) {
    for (long nth = 50000; nth-- > 0;) (all + nth)->stops[0] = nth;
    (void)by_hand->count;
  });
  ours().run_read_only([=](Section &) {
    for (long nth = 50000; nth-- > 0;) CHECK((all + nth)->stops[0] == nth);
    (void)by_hand->count;
  });
}

struct Vehicle {
  long trips;
  long &kilos();
};
struct Insured {
  long premium;
  long &trips_so_far();
};
struct Truck : Vehicle, Insured {
  long plate[9], load;
  HOLDFAST_FIELDS(Truck, trips, premium, plate, load);
};
long &Vehicle::kilos() { return static_cast<Truck *>(this)->load; }
long &Insured::trips_so_far() { return static_cast<Truck *>(this)->trips; }

template <class Self>
struct Carrier {
  void carry(long kilos) { static_cast<Self *>(this)->kilos += kilos; }
};
struct Barge : Carrier<Barge> {
  long draught[3], kilos;
};

struct Tour {
  long count;
  long &last_stop();
};
struct LongTour : Tour {
  std::pair<int, int> ends;
  long stops[1];
  HOLDFAST_FIELDS(LongTour, count, ends, stops);
};
long &Tour::last_stop() { return (&static_cast<LongTour *>(this)->stops[0])[count - 1]; }

// Nothing can take this one apart.
struct Exempt {
  Exempt *next;
  union {
    long number;
    double real;
  };
};
template <>
inline constexpr bool holdfast::allow_pointers<Exempt> = true;

// Some of the trucks cross pages.
static void a_base_may_be_cast_to_its_real_type() {
  const Ptr<Truck> trucks(fresh(200 * sizeof(Truck)));
  const auto each = [=](Mode mode, auto visit) {
    const auto body = [&](Section &) {
      for (long nth = 0; nth < 200; ++nth) visit(Ptr<Vehicle>((trucks + nth).addr()), Ptr<Insured>((trucks + nth).addr() + 8), nth);
    };
    ours().run(body, mode);
  };
  for (const Mode mode : {Mode::writing, Mode::load}) {
    each(mode, [](Ptr<Vehicle> vehicle, Ptr<Insured>, long nth) { vehicle->kilos() += nth; });
    each(mode, [](Ptr<Vehicle>, Ptr<Insured> insured, long) { ++insured->trips_so_far(); });
  }
  each(Mode::read_only, [](Ptr<Vehicle> vehicle, Ptr<Insured> insured, long nth) { CHECK(insured->trips_so_far() == 2 && vehicle->kilos() == 2 * nth); });
  CHECK(peek((trucks + 199).field(&Truck::load).addr()) == 398);

  const Ptr<Barge> barge = ours().run([](Section &section) { return section.make(Barge{{}, {}, 500}); });
  ours().run([=](Section &) { Ptr<Carrier<Barge>>(barge.addr())->carry(20); });
  CHECK(peek(barge.field(&Barge::kilos).addr()) == 520);

  const Ptr<Tour> tour(fresh(KIB));
  ours().run([=](Section &section) { tour->count = 50, tour->last_stop() = 7, section.alloc<Exempt>()->number = 1; });
  CHECK(peek(tour.addr() + 16 + 49 * 8) == 7);
}

// No type says that anything follows it.
struct Header {
  long count;
  __attribute__((noinline)) long &word(long nth) { return reinterpret_cast<long *>(this + 1)[nth]; }
};

static void any_other_write_outside_an_object_is_refused() {
  const hf_addr block = fresh(2 * HF_PAGE_SIZE);
  for (const Ptr<Header> header : {Ptr<Header>(block), Ptr<Header>(block + HF_PAGE_SIZE - 8)}) {
    const auto overrun = [=](Section &) { header->count = 1, header->word(2) = 0; };
    THROWS(holdfast::Invalid, ours().run(overrun));
    THROWS(holdfast::Invalid, ours().call(header, overrun));
    THROWS(holdfast::Invalid, ours().run([=](Section &section) { overrun(section), (void)(header + 3)->count; }));
    CHECK(peek(header.addr()) == 0);
    ours().run([=](Section &) { header.borrow(4)->word(2) = 9; });
    CHECK(peek(header.addr() + 24) == 9);
  }
  const Ptr<Header> header(fresh(MIB));
  THROWS(holdfast::Invalid, ours().run([=](Section &) { header->word(9000) = 0; }));
  // What an earlier try has touched is no overrun.
  bool is_first = true;
  ours().run([&](Section &) {
    if (std::exchange(is_first, false)) (header + 9000)->count = 1, throw holdfast::Retry(HF_CONFLICT, "once");
    header->count = 1;
  });
}

static void so_is_any_access_to_another_page() {
  const Ptr<Header> header(fresh(32 * MIB) + 16 * MIB);
  for (const long nth : {-2L, -9000L, -2'000'000L, 511L, 9000L, 2'000'000L}) {
    poke(header.addr() + 8 + 8 * nth, 5);
    const auto write = [=](Section &) { header->count = 1, header->word(nth) = 7; };
    THROWS(holdfast::Invalid, ours().run(write));
    THROWS(holdfast::Invalid, ours().call(header, write));
    THROWS(holdfast::Invalid, ours().run([=](Section &) { header->count = 1 + header->word(nth); }));
    CHECK(peek(header.addr()) == 0);
  }
}

// With so many separate pages, those between them are opened too.
static void and_so_it_is_in_a_very_wide_section() {
  constexpr long words = HF_PAGE_SIZE / 8, count = 8400;
  const auto visit_all = [](Section &section, long overrun) {
    const Ptr<Header> all = section.alloc<Header>(2 * words * count);
    for (long nth = 0; nth < count; ++nth) CHECK((all + 2 * words * nth)->count == 0);
    if (overrun) (all + 2 * words * (count - 1))->word(overrun) = 1;
    section.free(all);
  };
  ours().load([=](Section &section) { visit_all(section, 0); });
  THROWS(holdfast::Invalid, ours().load([=](Section &section) { visit_all(section, -2); }));
}

struct Point {
  long x, y;
};
struct Stop : Point {
  long due[6];
  HOLDFAST_FIELDS(Stop, x, y, due);
};
struct Leg {
  long id;
  Point to;
};
struct Spot {
  long x;
};
struct Depot : Spot {
  long docks[1024];
  HOLDFAST_FIELDS(Depot, x, docks);
};
struct Record {
  int len;
  char text[1];
};

static void neighbours_may_lie_within_each_others_reach() {
  const Ptr<Leg> legs(fresh(1000 * sizeof(Leg)));
  ours().run([=](Section &) { std::fill_n(legs, 1000, Leg{1, {2, 3}}); });
  ours().run_read_only([=](Section &) {
    for (Ptr<Leg> leg = legs; leg != legs + 1000; ++leg) {
      const long *const in_whole = &leg->to.x;
      CHECK(in_whole == &leg.field(&Leg::to)->x);
    }
  });
  const Ptr<Spot> spots(fresh(20000 * sizeof(Spot)));
  ours().run_read_only([=](Section &) {
    const std::size_t before = mallinfo2().uordblks;
    for (int nth = 0; nth < 20000; ++nth) CHECK((spots + nth)->x == 0);
    CHECK(mallinfo2().uordblks < before + 100 * MIB);
  });
  const hf_addr records = fresh(KIB);
  ours().run([=](Section &) {
    for (int nth = 0; nth < 20; ++nth) Ptr<Record>(records + 13 * nth)->len = nth;
  });
  CHECK(peek(records + 13) == 1);
}

struct Convoy {
  int members[8];
};
struct Van {
  long plate[6];
  Convoy convoy;
};

static void a_read_only_object_keeps_its_address() {
  constexpr int count = 1000;
  const Ptr<Van> vans(fresh(count * sizeof(Van)));
  ours().run([=](Section &) { std::fill_n(vans.borrow(count), count, Van{{1}, {}}); });
  for (unsigned seed = 1; seed <= 5; ++seed) {
    ours().run_read_only([=](Section &) {
      std::minstd_rand random(seed);
      std::array<Van *, count> whole{};
      std::array<int *, count> part{};
      for (int step = 0; step < 20000; ++step) {
        const int nth = random() % (count - 70);
        if (random() % 500 == 0) (vans + nth).borrow(70);
        if (random() % 2) {
          Van *const van = (vans + nth).borrow(1);
          CHECK(!whole[nth] || whole[nth] == van);
          whole[nth] = van;
          if (!part[nth]) part[nth] = van->convoy.members;
        } else {
          int *const members = (vans + nth).field(&Van::convoy)->members;
          CHECK(!part[nth] || part[nth] == members);
          part[nth] = members;
        }
      }
    });
  }
}

#ifdef OPEN_BUGS
static void a_read_outside_an_object_is_right_or_refused() try {
  const Ptr<Header> header(fresh(64));
  poke(header.addr() + 8, 5);
  CHECK(ours().run([=](Section &) { return header->word(0); }) == 5);
} catch (const holdfast::Invalid &) {
}

static void a_read_only_whole_across_pages_lies_around_its_part() {
  const Ptr<Van> van(fresh(2 * HF_PAGE_SIZE) + HF_PAGE_SIZE - 16);
  ours().run_read_only([=](Section &) {
    const int *const members = van.field(&Van::convoy)->members;
    CHECK(van->convoy.members == members);
  });
}

static void the_first_element_meets_no_other() {
  const Ptr<OfOne> all(fresh(MIB));
  Section section(ours());
  const holdfast::Using scope(section);
  ++all->count;
  poke(all.addr() + MIB - 8, 1);
  const bool has_committed = hf_commit(section.handle()) == HF_OK;
  CHECK(has_committed);
}

MAIN(CASE(the_first_element_meets_no_other), CASE(a_read_outside_an_object_is_right_or_refused), CASE(a_read_only_whole_across_pages_lies_around_its_part))
#else
MAIN(CASE(a_last_array_goes_on_to_the_end_of_its_block), CASE(an_array_of_one_may_be_just_that), CASE(a_base_may_be_cast_to_its_real_type),
     CASE(any_other_write_outside_an_object_is_refused), CASE(a_read_only_object_keeps_its_address), CASE(neighbours_may_lie_within_each_others_reach),
     CASE(so_is_any_access_to_another_page), CASE(and_so_it_is_in_a_very_wide_section), CASE(an_exempt_struct_may_have_any_number_of_fields))
#endif
