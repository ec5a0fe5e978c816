// holdfast.hpp.
#include <array>
#include <holdfast/collections.hpp>
#include <memory>
#include <numeric>

#include "check.hpp"

using holdfast::Ptr;
using holdfast::Section;

struct Job {
  static constexpr std::uint64_t holdfast_tag = holdfast::tag("Job");
  std::int32_t weight, distance;
  std::int64_t visits;
  Ptr<Job> next;
};
struct Truck {
  static constexpr std::uint64_t holdfast_tag = holdfast::tag("Truck");
};

static void a_section_commits_or_vanishes() {
  const Ptr<std::int64_t> value(fresh(8));
  {
    Section section(ours());
    section.store(value, 1);
  }
  CHECK(peek(value.addr()) == 0);
  Section begun(ours());
  Section section = std::move(begun);
  section.store(value, section.load(value) + 1);
  poke(value.addr(), 10);
  THROWS(holdfast::Retry, section.commit());
  CHECK(!ours().outcome(section.id()));
  section.retry();
  section.store(value, section.load(value) + 1);
  section.commit();
  CHECK(ours().outcome(section.id()) && peek(value.addr()) == 11);
}

static void pointers_follow_the_running_section() {
  const Ptr<Job> first = ours().run([](Section &section) {
    const Ptr<Job> job = section.make(Job{1, 2, 0, section.alloc<Job>(3)});
    job->next->weight = job->weight + 10;
    std::swap(job->weight, job->distance);
    job->next[2] = *job;
    section.add(job.field(&Job::visits), 5);
    section.set_root("jobs", job);
    return job;
  });
  ours().run_read_only([&](Section &section) {
    const Ptr<Job> job = section.root<Job>("jobs");
    section.prefetch({job.range(), job->next.range(3)});
    const Job last = job->next[2];
    CHECK(job == first && job->visits == 5 && job->next->weight == 11);
    CHECK(last.weight == 2 && last.distance == 1 && last.visits == 0 && section.root<Job>("none") == nullptr);
  });
  THROWS(holdfast::Invalid, (void)first->weight);
  THROWS(holdfast::Invalid, ours().run_read_only([&](Section &) { first->weight = 3; }));
  THROWS(holdfast::Invalid, ours().run([](Section &) { return Ptr<Job>()->weight; }));
  THROWS(holdfast::Invalid, ours().run([](Section &section) { section.root<Truck>("jobs"); }));
  Section section(ours());
  holdfast::Using scope(section);
  CHECK(first->weight == 2);
}

static void an_exception_drops_the_writes_and_is_never_stale() {
  const Ptr<std::int64_t> flag(fresh(128)), other = flag + 8;
  THROWS(std::out_of_range, ours().run([&](Section &) {
    *other = 1;
    throw std::out_of_range("mine");
  }));
  CHECK(peek(other.addr()) == 0);
  int tries = 0;
  const auto moved_out = ours().run([&](Section &) {
    const std::int64_t seen = *flag;
    if (tries++ == 0) poke(flag.addr(), 7);
    if (seen == 0) throw std::out_of_range("not found");
    return std::make_unique<std::int64_t>(seen);
  });
  CHECK(tries == 2 && *moved_out == 7);
}

static void each_failure_has_its_exception() {
  THROWS(holdfast::Invalid, holdfast::Space("/no/such/file"));
  THROWS(holdfast::NoSpace, ours().run([](Section &section) { section.alloc<Job>(SIZE_MAX / 8); }));
  THROWS(holdfast::Invalid, ours().run([](Section &section) { section.root<Job>(std::string("jobs\0old", 8)); }));
  THROWS(holdfast::Cancelled, ours().run([](Section &) { throw holdfast::Cancelled(); }));
  THROWS(holdfast::Invalid, ours().run([](Section &section) { section.commit(); }));
}

struct Label {
  char text[16];
  std::int32_t corners[2];
};

static void an_array_is_stored_and_not_its_address() {
  Label label{"fragile", {3, 4}};
  const Ptr<Label> stored(fresh(sizeof(Label)));
  ours().run([&](Section &section) {
    section.store(stored.field(&Label::text), label.text);
    section.store(stored.field(&Label::corners), label.corners);
  });
  const Label found = ours().run([&](Section &section) { return section.load(stored); });
  CHECK(std::memcmp(&found, &label, sizeof label) == 0);
}

struct Table {
  std::int64_t slots[1 << 27];
  std::int64_t count;
};

static void a_field_may_be_of_an_object_larger_than_the_stack() {
  CHECK(Ptr<Table>(HF_SPACE_BASE).field(&Table::count).addr() == HF_SPACE_BASE + sizeof(Table::slots));
}

static void a_time_that_is_past_or_far_off_does_not_wrap() {
  using namespace std::chrono_literals;
  const Ptr<std::int64_t> value(fresh(8));
  holdfast::Space patient(cluster_file);
  patient.set_timeout(std::chrono::milliseconds(std::int64_t{1} << 32));
  alarm(60);
  patient.run([&](Section &section) {
    CHECK(section.load(value) == 0 && !section.wait_for_change(-1ms));
    section.alloc<Job>();
  });
  alarm(0);
}

static void bit_fields_of_one_byte_change_in_one_expression() {
  struct Flags {
    unsigned loaded : 1, late : 1, axles : 4;
    char notes[200];
  };
  const Ptr<Flags> flags(fresh(sizeof(Flags)));
  ours().run([&](Section &) { flags->axles = 5; });
  ours().run([&](Section &) { flags->loaded = 1, flags->late = 1, flags->axles = 3, std::memset(flags->notes, 'n', 199); });
  const Flags saved = ours().run([&](Section &section) { return section.load(flags); });
  CHECK(saved.loaded && saved.late && saved.axles == 3 && saved.notes == std::string(199, 'n'));
}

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

  // Each way to the field sees what the others did.
  long count_by_every_way(Section &section, Ptr<Account> self) {
    const Ptr<std::int64_t> field = self.field(&Account::total);
    total = 1;
    *field = *field + 1;
    ++total;
    section.add(field, 1);
    ++total;
    section.store(field, section.load(field) + 1);
    return total;
  }
};

static Ptr<Account> new_account() {
  return ours().run([](Section &section) { return section.make(Account{0, 0, 0, {1, 2, 3, 4}, {100}}); });
}
static Account saved(Ptr<Account> account) {
  return ours().run([&](Section &section) { return section.load(account); });
}

static void two_pointers_to_one_object_see_each_others_changes() {
  const Ptr<Account> account = new_account();
  const Ptr<Purse> purse = account.field(&Account::purse);
  ours().run([&](Section &) { purse->pay(purse, 10); });
  CHECK(saved(account).purse.balance == 100);
  ours().run([&](Section &) { account->purse.pay(purse, 10); });
  CHECK(saved(account).purse.balance == 100);
  ours().run([&](Section &) { account->total += 60, account->payments += 2, account->average = account->total / account->payments; });
  CHECK(saved(account).average == 30);
  ours().run([&](Section &) { account->total = std::accumulate(account->loads.begin(), account->loads.end(), 0L); });
  CHECK(saved(account).total == 10);
  CHECK(ours().run([&](Section &section) { return account->count_by_every_way(section, account); }) == 6);
  CHECK(saved(account).total == 6);
  Section section(ours());
  const holdfast::Using scope(section);
  account->total = 7, section.commit();
  CHECK(saved(account).total == 7);
}

static void a_reference_to_a_field_is_good_until_the_try_ends() {
  const Ptr<Account> account = new_account();
  const auto body = [account](Section &section) {
    for (long &load : account->loads) load *= 2;
    long &total = account->total;
    total += 1;
    account->total += 1;
    *account.field(&Account::total) = total + 1;
    total += section.load(account).loads[3];
  };
  ours().run(body);
  CHECK(saved(account).total == 11 && saved(account).loads[0] == 2);
  ours().call(account, body);
  CHECK(saved(account).total == 30 && saved(account).loads[0] == 4);

  // A try that loses takes its changes along.
  int tries = 0;
  ours().run([&](Section &) {
    long &payments = account->payments;
    payments += 1;
    if (tries++ == 0) throw holdfast::Retry(HF_CONFLICT, "once");
  });
  CHECK(tries == 2 && saved(account).payments == 1);
}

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

// However the section is made.
static void a_reference_to_a_part_sees_writes_to_the_whole() {
  Ptr<Van> van;
  const auto fill = [](Ptr<Van> van) {
    const long &weight = van.field(&Van::load)->weight;
    van->fill(weight);
  };
  const auto check_with = [&](auto section) {
    van = Ptr<Van>(fresh(sizeof(Van)));
    section();
    CHECK(peek(van.field(&Van::load).addr()) == 30 && peek(van.addr()) == 3);
  };
  check_with([&] { ours().run([&](Section &) { fill(van); }); });
  check_with([&] { ours().call(van, [fill, van](Section &) { fill(van); }); });
  const auto try_in = [&](Section &section) {
    const holdfast::Using scope(section);
    fill(van);
  };
  check_with([&] {
    Section section(ours());
    try_in(section);
    section.retry();
    try_in(section);
    section.commit();
  });
  // The first try commits, whatever other sections the thread has.
  check_with([&] {
    Section section(ours());
    ours().run_read_only([&](Section &) { return van->parcels; });
    try_in(section);
    ours().run([&](Section &inner) { inner.alloc<Van>()->parcels = 9; });
    section.commit();
  });
}

static void a_whole_may_follow_its_part_where_nothing_may_throw() {
  struct Delivery {
    Ptr<Van> van;
    ~Delivery() { van->parcels += 1; }
  };
  const Ptr<Van> van(fresh(sizeof(Van)));
  ours().run([&](Section &) {
    const Delivery delivery{van};
    van.field(&Van::load)->weight += 10;
  });
  CHECK(peek(van.addr()) == 1 && peek(van.field(&Van::load).addr()) == 10);
}

// They are open at once, so they must not share their copies.
static void each_section_has_copies_of_its_own() {
  const Ptr<Van> van(fresh(sizeof(Van)));
  for (int round = 0; round < 2; ++round) {
    std::vector<Section> sections;
    std::vector<long *> weights;
    for (int nth = 0; nth < 100; ++nth) {
      const holdfast::Using scope(sections.emplace_back(ours()));
      weights.push_back(&van.field(&Van::load)->weight);
      van->load.weight += nth;
    }
    for (int nth = 0; nth < 100; ++nth) CHECK(*weights[nth] == nth);
  }
}

static void a_type_of_any_alignment_may_follow_its_part() {
  struct alignas(256) Wide {
    long trips;
    Load load;
  };
  for (int nth = 0; nth < 24; ++nth) {
    const Ptr<Wide> wide = ours().run([&](Section &section) {
      section.alloc<char>(320 + 64 * (nth % 3));
      return nth % 2 ? section.alloc<Wide>() : holdfast::Array<Wide>::create(section, 2).at(section, 1);
    });
    ours().run([&](Section &) {
      const long &weight = wide.field(&Wide::load)->weight;
      wide->load.weight = 10;
      wide->trips = weight;
    });
    CHECK(wide.addr() % alignof(Wide) == 0 && peek(wide.addr()) == 10);
  }
}

// Some of the objects cross pages.
static void parts_before_wholes_cost_no_try() {
  constexpr int count = 1000;
  int tries = 0;
  const Ptr<Account> accounts = ours().run([&](Section &section) {
    const Ptr<Account> made(section.alloc<Account>(count * ++tries).addr() + 8);
    for (int nth = 0; nth < count - 1; ++nth) {
      const Ptr<Account> account = made + nth;
      long &balance = account.field(&Account::purse)->balance;
      account->total = nth;
      balance = account->total + 1;
      CHECK(account->purse.balance == nth + 1);
    }
    return made;
  });
  CHECK(tries == 1);
  ours().run_read_only([&](Section &) {
    ++tries;
    for (int nth = 0; nth < count - 1; ++nth) CHECK((accounts + nth).field(&Account::purse)->balance == (accounts + nth)->total + 1);
  });
  CHECK(tries == 2);
  THROWS(holdfast::Invalid, ours().run_read_only([&](Section &) {
    long &balance = accounts.field(&Account::purse)->balance;
    balance = accounts->total + 5;
  }));
}

static void a_block_that_is_freed_and_reused_for_a_larger_type_costs_no_try() {
  int tries = 0;
  ours().run([&](Section &section) {
    ++tries;
    const Ptr<Purse> purse = section.alloc<Purse>(2);
    purse->balance = 1;
    section.free(purse);
    const Ptr<Van> van = section.alloc<Van>();
    CHECK(van.addr() == purse.addr() && van->parcels == 0);
  });
  CHECK(tries == 1);
}

static void a_whole_that_is_not_aligned_cannot_follow_its_part() {
  const Ptr<Van> van(fresh(64) + 1);
  ours().run([&](Section &) { van->parcels = 1, van.field(&Van::load)->weight = 2; });
  THROWS(holdfast::Invalid, ours().run([&](Section &) {
    van.field(&Van::load)->weight = 3;
    van->parcels = 4;
  }));
  CHECK(peek(van.addr()) == 1 && peek(van.field(&Van::load).addr()) == 2);
}

static void a_part_and_then_its_whole_are_one_object() {
  const Ptr<Account> account = new_account();
  const Ptr<Purse> purse = account.field(&Account::purse);
  ours().run([&](Section &) { purse->balance += 1, account->purse.balance += 1; });
  ours().run([&](Section &) {
    long &balance = purse->balance;
    account->total = 1;
    balance += 1;
  });
  CHECK(saved(account).purse.balance == 103 && saved(account).total == 1);
  CHECK(ours().run([&](Section &) {
    purse->balance += 1;
    const long &balance = purse->balance;
    account->purse.balance += 1;
    purse->balance += 1;
    return balance;
  }) == 106);
}

static void a_change_to_a_freed_block_does_not_reach_the_next() {
  const Ptr<Purse> next = ours().run([&](Section &section) {
    const Ptr<Purse> purses = section.alloc<Purse>(4);
    long &balance = (purses + 1)->balance;
    balance = 77;
    section.free(purses);
    const Ptr<Purse> again = section.alloc<Purse>(4);
    CHECK(again == purses);
    return again;
  });
  CHECK(ours().run([&](Section &) { return (next + 1)->balance; }) == 0);
}

MAIN(CASE(two_pointers_to_one_object_see_each_others_changes), CASE(a_reference_to_a_field_is_good_until_the_try_ends),
     CASE(a_reference_to_a_part_sees_writes_to_the_whole), CASE(parts_before_wholes_cost_no_try),
     CASE(a_whole_may_follow_its_part_where_nothing_may_throw), CASE(each_section_has_copies_of_its_own),
     CASE(a_type_of_any_alignment_may_follow_its_part),
     CASE(a_block_that_is_freed_and_reused_for_a_larger_type_costs_no_try), CASE(a_whole_that_is_not_aligned_cannot_follow_its_part),
     CASE(a_part_and_then_its_whole_are_one_object), CASE(a_change_to_a_freed_block_does_not_reach_the_next),
     CASE(an_array_is_stored_and_not_its_address), CASE(a_field_may_be_of_an_object_larger_than_the_stack),
     CASE(a_time_that_is_past_or_far_off_does_not_wrap), CASE(a_section_commits_or_vanishes), CASE(pointers_follow_the_running_section),
     CASE(an_exception_drops_the_writes_and_is_never_stale), CASE(each_failure_has_its_exception),
     CASE(bit_fields_of_one_byte_change_in_one_expression))
