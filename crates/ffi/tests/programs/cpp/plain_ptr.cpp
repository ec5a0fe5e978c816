// A Ptr's `->`, `*` and `[]`: ordinary pointer operations inside a plain section, and refused anywhere else.
#include <holdfast.hpp>

// It is defined before plain.hpp is included.
static long first_of(holdfast::Ptr<long> words) { return *words; }

#include <array>
#include <holdfast/collections.hpp>
#include <holdfast/plain.hpp>
#include <numeric>
#include <thread>

#include "check.hpp"

namespace plain = holdfast::plain;
using holdfast::Mode;
using holdfast::Ptr;
using holdfast::Section;

template <class Body>
static auto atomically(Body body, Mode mode = Mode::writing) {
  plain::use(ours());
  return plain::atomically(body, mode);
}

template <class T>
static T saved(Ptr<T> at) {
  return ours().run_read_only([=](Section &section) { return section.load(at); });
}

template <class T>
static hf_addr address_of(T &object) {
  return reinterpret_cast<hf_addr>(&object);
}

// ---- Anywhere else ----

struct Load {
  long weight;
};

struct Van {
  long parcels;
  Load load;

  void fill(const long &watched) {
    for (int nth = 0; nth < 100 && watched < 30; ++nth) load.weight += 10, ++parcels;
  }
};

template <class Work>
static bool gives_the_upgrade_step(Work work) try {
  return work(), false;
} catch (const holdfast::Invalid &error) {
  return std::strstr(error.what(), "plain::atomically") && std::strstr(error.what(), "section.load(p)");
}

template <class Follow>
static void check_refused(Ptr<Van> van, Follow follow) {
  const auto body = [=](Section &section) { section.store(van.field(&Van::load), Load{1}), follow(); };
  CHECK(gives_the_upgrade_step(follow));
  CHECK(gives_the_upgrade_step([&] { ours().run(body); }));
  CHECK(gives_the_upgrade_step([&] { ours().load(body); }));
  CHECK(gives_the_upgrade_step([&] { ours().call(van, body); }));
  CHECK(gives_the_upgrade_step([&] { ours().run_read_only([=](Section &) { follow(); }); }));
  CHECK(saved(van).parcels == 0 && saved(van).load.weight == 0);
}

static void a_leftover_arrow_throws_and_saves_nothing() {
  const Ptr<Van> van(fresh(sizeof(Van)));
  for (int round = 0; round < 2; ++round) {
    check_refused(van, [=] { van->parcels = 1; });
    check_refused(van, [=] { *van = Van{}; });
    check_refused(van, [=] { van[0].parcels = 1; });
    check_refused(van, [=] { van.borrow(1)->parcels = 1; });
    check_refused(van, [=] { CHECK(first_of(van.field(&Van::parcels)) < 0); });
    // The space's addresses are reserved from here on.
    CHECK(atomically([=] { return first_of(van.field(&Van::parcels)); }) == 0);
  }
}

HOLDFAST_PURE static bool is_refused_in_another_thread(Ptr<Van> van) {
  bool is_refused = false;
  std::thread([&] { is_refused = gives_the_upgrade_step([=] { van->parcels = 1; }); }).join();
  return is_refused;
}
HOLDFAST_PURE static bool is_refused_in_pure_code(Ptr<Van> van) {
  return gives_the_upgrade_step([=] { van->parcels = 1; });
}

static void code_beside_a_plain_section_is_outside_it() {
  const Ptr<Van> van(fresh(sizeof(Van)));
  CHECK(atomically([=] { return van->parcels == 0 && is_refused_in_another_thread(van) && is_refused_in_pure_code(van); }));
}

// ---- One object, by many ways ----

struct Purse {
  long balance;

  void pay(Ptr<Purse> to, long amount) {
    balance -= amount;
    to->balance += amount;
  }
};

struct Account {
  long total, payments, average;
  std::array<long, 4> loads;
  Purse purse;
};

static void all_pointers_and_references_to_an_object_agree() {
  const Ptr<Account> account = ours().run([](Section &section) { return section.make(Account{0, 0, 0, {1, 2, 3, 4}, {100}}); });
  const Ptr<Purse> purse = account.field(&Account::purse);
  atomically([=] { purse->pay(purse, 10), account->purse.pay(purse, 10); });
  atomically([=] { account->total += 60, account->payments += 2, account->average = account->total / account->payments; });
  CHECK(saved(account).purse.balance == 100 && saved(account).average == 30);
  atomically([=] { account->total = std::accumulate(account->loads.begin(), account->loads.end(), 0L); });
  CHECK(saved(account).total == 10);
  const auto body = [=] {
    for (long &load : account->loads) load *= 2;
    long &total = account->total;
    total += 1;
    *account.field(&Account::total) = total + 1;
    plain::add(&account->total, 1);
    total += account[0].loads[3];
  };
  atomically(body);
  CHECK(saved(account).total == 21 && saved(account).loads[0] == 2);
  plain::call(reinterpret_cast<void *>(account.addr()), body);
  CHECK(saved(account).total == 40 && saved(account).loads[0] == 4);
}

// It lies within a page, across two, and where it is not aligned.
static void a_part_lies_within_its_whole_whichever_comes_first() {
  for (const hf_addr offset : {0, HF_PAGE_SIZE - 8, 1}) {
    const Ptr<Van> van(fresh(2 * HF_PAGE_SIZE) + offset);
    atomically([=] { van->fill(van.field(&Van::load)->weight); });
    CHECK(saved(van).parcels == 3 && saved(van).load.weight == 30);
    for (const Mode mode : {Mode::writing, Mode::read_only}) {
      const auto addresses = [=] {
        const hf_addr as_part = address_of(van.field(&Van::load)->weight);
        return std::pair(as_part, address_of(van->load.weight));
      };
      CHECK(atomically(addresses, mode) == std::pair(van.addr() + 8, van.addr() + 8));
    }
  }
}

struct Convoy {
  int count, members[7];
  int *begin() { return members; }
  int *end() { return members + count; }
};

struct Lorry {
  long load, plate[5];
  Convoy convoy;
};

// Some of them cross pages, and each is met as a whole both before and after its part.
static void a_read_only_object_keeps_its_address() {
  constexpr int count = 1000;
  const Ptr<Lorry> all(fresh(count * sizeof(Lorry)));
  atomically([=] {
    for (int nth = 0; nth < count; ++nth) all[nth] = Lorry{1, {}, {3, {(nth + count - 1) % count, nth, (nth + 1) % count}}};
  });
  const auto count_right = [=] {
    int right = 0;
    for (Ptr<Lorry> lorry = all; lorry != all + count; ++lorry) {
      const Ptr<Convoy> convoy = lorry.field(&Lorry::convoy);
      long load = -lorry->load;
      for (int *member = convoy->begin(); member != convoy->end() && load < 7; ++member) load += (all + *member)->load;
      right += load == 2;
    }
    return right;
  };
  CHECK(atomically(count_right, Mode::read_only) == count && atomically(count_right) == count);
}

static void a_write_in_a_read_only_section_is_refused() {
  const Ptr<Van> van(fresh(sizeof(Van)));
  THROWS(holdfast::Invalid, atomically([=] { van->parcels = van->load.weight + 5; }, Mode::read_only));
  CHECK(atomically([=] { return van->parcels; }, Mode::read_only) == 0);
}

// ---- Objects that do not end at their `sizeof` ----

struct Flexible {
  long count, stops[];
};
struct OfOne {
  long count, stops[1];
};
class Hidden {
 public:
  Hidden() {}
  long count, stops[];
};

// The compiler may take an index into an array of one for zero.
__attribute__((noinline)) static long &element(long *first, long nth) { return first[nth]; }

template <class Route>
static void check_tail(long count) {
  for (const Mode mode : {Mode::writing, Mode::load}) {
    const auto fill = [=] {
      const Ptr<Route> made(reinterpret_cast<hf_addr>(plain::allocate(8 + 8 * count)));
      made->count = count;
      for (long nth = 0; nth < count; ++nth) element(made->stops, nth) = 100 + nth;
      return made;
    };
    const Ptr<Route> route = atomically(fill, mode);
    const hf_addr last = route.addr() + 8 * count;
    CHECK(peek(last) == 99 + count);
    const auto last_stop = [=]() -> long & { return element(route->stops, route->count - 1); };
    CHECK(atomically(last_stop, Mode::read_only) == 99 + count && atomically(last_stop, mode) == 99 + count);
    plain::call(reinterpret_cast<void *>(last), [=] { ++last_stop(); });
    CHECK(peek(last) == 100 + count);
  }
}

static void a_last_array_goes_on_to_the_end_of_its_block() {
  for (const long count : {3, 700, 40000}) check_tail<Flexible>(count), check_tail<OfOne>(count), check_tail<Hidden>(count);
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

// Some of the trucks cross pages.
static void a_base_may_be_cast_to_its_real_type() {
  const Ptr<Truck> trucks(fresh(200 * sizeof(Truck)));
  const auto sum = [=](Mode mode, auto visit) {
    const auto body = [&] {
      long sum = 0;
      for (long nth = 0; nth < 200; ++nth) sum += visit(Ptr<Vehicle>((trucks + nth).addr()), Ptr<Insured>((trucks + nth).addr() + 8), nth);
      return sum;
    };
    return atomically(body, mode);
  };
  for (const Mode mode : {Mode::writing, Mode::load}) {
    sum(mode, [](Ptr<Vehicle> vehicle, Ptr<Insured>, long nth) { return vehicle->kilos() += nth; });
    sum(mode, [](Ptr<Vehicle>, Ptr<Insured> insured, long) { return ++insured->trips_so_far(); });
  }
  const auto is_right = [](Ptr<Vehicle> vehicle, Ptr<Insured> insured, long nth) { return insured->trips_so_far() == 2 && vehicle->kilos() == 2 * nth; };
  CHECK(sum(Mode::read_only, is_right) == 200 && peek((trucks + 199).field(&Truck::load).addr()) == 398);

  const Ptr<Barge> barge = ours().run([](Section &section) { return section.make(Barge{{}, {}, 500}); });
  atomically([=] { Ptr<Carrier<Barge>>(barge.addr())->carry(20); });
  CHECK(saved(barge).kilos == 520);
}

// No type says that anything follows it.
struct Header {
  long count;
  long &word(long nth) { return element(reinterpret_cast<long *>(this + 1), nth); }
};

static void an_access_outside_an_object_is_right() {
  const Ptr<Header> header(fresh(32 * MIB) + 16 * MIB);
  for (const long nth : {0L, -2L, -9000L, -2'000'000L, 511L, 9000L, 2'000'000L}) {
    const hf_addr word = header.addr() + 8 + 8 * nth;
    poke(word, 5);
    for (const Mode mode : {Mode::writing, Mode::read_only}) CHECK(atomically([=] { return header->word(nth); }, mode) == 5);
    atomically([=] { header->word(nth) += 2; });
    CHECK(peek(word) == 7);
  }
}

HOLDFAST_PURE static void count_try_and_poke(int *tries, hf_addr addr) { poke(addr, ++*tries); }

static void the_first_element_meets_no_other() {
  const Ptr<OfOne> all(fresh(MIB));
  int tries = 0;
  atomically([&] { ++all->count, count_try_and_poke(&tries, all.addr() + MIB - 8); });
  CHECK(tries == 1 && peek(all.addr()) == 1);
}

MAIN(CASE(a_leftover_arrow_throws_and_saves_nothing), CASE(code_beside_a_plain_section_is_outside_it),
     CASE(all_pointers_and_references_to_an_object_agree), CASE(a_part_lies_within_its_whole_whichever_comes_first),
     CASE(a_read_only_object_keeps_its_address), CASE(a_write_in_a_read_only_section_is_refused), CASE(a_last_array_goes_on_to_the_end_of_its_block),
     CASE(a_base_may_be_cast_to_its_real_type), CASE(an_access_outside_an_object_is_right), CASE(the_first_element_meets_no_other))
