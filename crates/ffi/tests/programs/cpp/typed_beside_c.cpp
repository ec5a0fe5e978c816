// holdfast.hpp and holdfast.h in one try.
#include <holdfast/collections.hpp>

#include "check.hpp"

using holdfast::Ptr;
using holdfast::Section;

struct Tally {
  long total;
};

static void each_adds_one() {
  const Ptr<Tally> tally(fresh(sizeof(Tally)));
  ours().run([&](Section &section) {
    long &total = tally->total;
    total += 1;
    long seen = 0;
    OK(hf_read(section.handle(), tally.addr(), &seen, sizeof seen));
    seen += 1;
    OK(hf_write(section.handle(), tally.addr(), &seen, sizeof seen));
  });
  const bool are_both_saved = peek(tally.addr()) == 2;
  CHECK(are_both_saved);
}

static void a_kept_reference_and_a_kept_handle_take_turns() {
  const Ptr<Tally> tally(fresh(sizeof(Tally)));
  const auto body = [tally](Section &section) {
    hf_section *const handle = section.handle();
    long &total = tally->total;
    const long more = total + 10;
    total = 1;
    OK(hf_write(handle, tally.addr(), &more, sizeof more));
    total += 100;
    OK(hf_add(handle, tally.addr(), 1000));
    total += 1;
  };
  ours().run(body);
  CHECK(peek(tally.addr()) == 1111);
  ours().call(tally, body);
  CHECK(peek(tally.addr()) == 2222);
}

static void c_ends_the_tries() {
  const Ptr<Tally> tally(fresh(sizeof(Tally)));
  const auto add_by_reference = [&](long amount) {
    long &total = tally->total;
    total += amount;
  };
  for (const bool by_finish : {false, true}) {
    Section section(ours());
    const holdfast::Using scope(section);
    int again;
    add_by_reference(100);
    OK(by_finish ? hf_finish(section.handle(), HF_CONFLICT, &again) : hf_retry(section.handle()));
    add_by_reference(1);
    OK(by_finish ? hf_finish(section.handle(), HF_OK, &again) : hf_commit(section.handle()));
    CHECK(peek(tally.addr()) == 1 + by_finish);
  }
}

using Tallies = holdfast::Array<Tally>;

template <class Free>
static void no_change_outlives(Free free) {
  const Tallies next = ours().run([&](Section &section) {
    const Tallies first = Tallies::create(section, 4);
    long &total = first.at(section, 1)->total;
    total = 777;
    free(section, first);
    const Tallies second = Tallies::create(section, 4);
    CHECK(second.at(section, 0) == first.at(section, 0));
    return second;
  });
  CHECK(ours().run([&](Section &section) { return next.get(section, 1).total; }) == 0);
}

static void a_change_to_a_destroyed_array_does_not_reach_the_next() {
  no_change_outlives([](Section &section, Tallies array) { array.destroy(section); });
}

static void nor_does_one_to_a_block_that_c_has_freed() {
  no_change_outlives([](Section &section, Tallies array) { OK(hf_free(section.handle(), array.at(section, 0).addr())); });
}

static void ignore(hf_event, hf_addr, std::size_t, void *) {}

static void a_second_observer_loses_no_write() {
  const Ptr<Tally> tally(fresh(sizeof(Tally)));
  Section section(ours());
  const holdfast::Using scope(section);
  std::uint64_t space_bytes;
  long &total = tally->total;
  const hf_status observed = hf_observe(section.handle(), ignore, nullptr, &space_bytes);
  total = 5;
  const bool is_committed = hf_commit(section.handle()) == HF_OK;
  const bool is_write_lost = is_committed && peek(tally.addr()) != 5;
  CHECK(!is_write_lost);
  CHECK(observed == HF_INVALID);
}

static void an_arrow_is_refused_in_each_try_of_a_section_that_the_program_observes() {
  const Ptr<Tally> tally(fresh(sizeof(Tally)));
  Section section(ours());
  const holdfast::Using scope(section);
  std::uint64_t space_bytes;
  OK(hf_observe(section.handle(), ignore, nullptr, &space_bytes));
  THROWS(holdfast::Invalid, tally->total = 5);
  section.retry();
  THROWS(holdfast::Invalid, tally->total = 5);
}

MAIN(CASE(each_adds_one), CASE(a_kept_reference_and_a_kept_handle_take_turns), CASE(c_ends_the_tries),
     CASE(a_change_to_a_destroyed_array_does_not_reach_the_next), CASE(nor_does_one_to_a_block_that_c_has_freed),
     CASE(a_second_observer_loses_no_write), CASE(an_arrow_is_refused_in_each_try_of_a_section_that_the_program_observes))
