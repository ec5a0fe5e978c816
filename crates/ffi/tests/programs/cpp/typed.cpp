// holdfast.hpp.
#include <signal.h>

#include <fstream>
#include <holdfast/collections.hpp>
#include <memory>

#include "check.hpp"

using holdfast::Ptr;
using holdfast::Section;

struct Job {
  static constexpr std::uint64_t holdfast_tag = holdfast::tag("Job");
  std::int32_t weight, distance;
  std::int64_t visits;
  Ptr<Job> next;
  HOLDFAST_FIELDS(Job, weight, distance, visits, next);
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

static void objects_and_fields_are_loaded_and_stored() {
  const Ptr<Job> first = ours().run([](Section &section) {
    const Ptr<Job> others = section.alloc<Job>(3), job = section.make(Job{2, 1, 0, others});
    section.store(others.field(&Job::weight), section.load(job.field(&Job::distance)) + 10);
    section.store(others + 2, section.load(job));
    section.add(job.field(&Job::visits), 5);
    section.set_root("jobs", job);
    return job;
  });
  ours().run_read_only([&](Section &section) {
    const Ptr<Job> job = section.root<Job>("jobs"), others = section.load(job).next;
    section.prefetch({job.range(), others.range(3)});
    const Job last = section.load(others + 2);
    CHECK(job == first && section.load(job).visits == 5 && section.load(others).weight == 11);
    CHECK(last.weight == 2 && last.distance == 1 && last.visits == 0 && section.root<Job>("none") == nullptr);
  });
  THROWS(holdfast::Invalid, ours().run_read_only([&](Section &section) { section.store(first.field(&Job::weight), 3); }));
  THROWS(holdfast::Invalid, ours().run([](Section &section) { return section.load(Ptr<Job>()); }));
  THROWS(holdfast::Invalid, ours().run([](Section &section) { section.root<Truck>("jobs"); }));
}

static void an_exception_drops_the_writes_and_is_never_stale() {
  const Ptr<std::int64_t> flag(fresh(128)), other = flag + 8;
  THROWS(std::out_of_range, ours().run([&](Section &section) {
    section.store(other, 1);
    throw std::out_of_range("mine");
  }));
  CHECK(peek(other.addr()) == 0);
  int tries = 0;
  const auto moved_out = ours().run([&](Section &section) {
    const std::int64_t seen = section.load(flag);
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

static void a_block_is_aligned_for_its_type() {
  struct alignas(256) Wide {
    long trips;
  };
  for (int nth = 0; nth < 24; ++nth) {
    const Ptr<Wide> wide = ours().run([&](Section &section) {
      section.alloc<char>(320 + 64 * (nth % 3));
      return nth % 2 ? section.alloc<Wide>() : holdfast::Array<Wide>::create(section, 2).at(section, 1);
    });
    CHECK(wide.addr() % alignof(Wide) == 0);
  }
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
    const Trip trip{{leg, leg}, holdfast::Array<Leg>::create(section, 1), holdfast::Map<int, Leg>::create(section), holdfast::Queue<Leg>::create(section)};
    trip.array.set(section, 0, leg);
    trip.map.insert(section, 0, leg);
    trip.queue.push(section, 0, leg);
    section.set_root("trip", section.make(trip));
  });
  ours().run([&](Section &section) {
    const Trip trip = section.load(section.root<Trip>("trip"));
    CHECK(trip.legs[0] == leg && trip.legs[1] == leg && trip.array.get(section, 0) == leg);
    CHECK(trip.map.get(section, 0) == leg && trip.queue.pop(section)->second == leg);
  });
}

// Its pages lie apart, all over its block.
static void a_wide_section_takes_no_addresses_and_no_signal_from_its_process() {
  constexpr std::size_t count = 8400, stride = 2 * HF_PAGE_SIZE;
  const auto mapped_bytes = [] {
    std::size_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages;
    return pages * getpagesize();
  };
  ours().load([&](Section &section) {
    const Ptr<char> all = section.alloc<char>(count * stride);
    const std::size_t before = mapped_bytes();
    for (std::size_t nth = 0; nth < count; ++nth) section.store(all + nth * stride, 1);
    section.load(Ptr<char>(HF_SPACE_BASE)), section.load(Ptr<char>(HF_SPACE_BASE + hf_space_bytes(space) - 1));
    CHECK(mapped_bytes() < before + hf_space_bytes(space) / 2);
    section.free(all);
  });
  CHECK(signal(SIGSEGV, SIG_DFL) == SIG_DFL);
}

MAIN(CASE(a_block_is_aligned_for_its_type), CASE(pairs_can_be_stored), CASE(a_wide_section_takes_no_addresses_and_no_signal_from_its_process),
     CASE(an_array_is_stored_and_not_its_address), CASE(a_field_may_be_of_an_object_larger_than_the_stack),
     CASE(a_time_that_is_past_or_far_off_does_not_wrap), CASE(a_section_commits_or_vanishes), CASE(objects_and_fields_are_loaded_and_stored),
     CASE(an_exception_drops_the_writes_and_is_never_stale), CASE(each_failure_has_its_exception))
