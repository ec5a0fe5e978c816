// Limits of plain sections. Each case demands what a user might hope for, and all but the destroyed fiber's section fail.
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "common.hpp"

// Boost throws this in a suspended fiber that is being destroyed.
namespace boost::context::detail {
struct forced_unwind {};
}

HOLDFAST_PURE static void be_destroyed_after_a_rivals_write(long *stock, int *tries) {
  if (++*tries == 1) std::thread(poke, reinterpret_cast<hf_addr>(stock), 100).join();
  throw boost::context::detail::forced_unwind();
}

template <class Run>
static void check_destroyed_fiber(Run run) {
  plain::use(ours());
  long *const stock = reinterpret_cast<long *>(fresh(8));
  int tries = 0;
  THROWS(boost::context::detail::forced_unwind, run(stock, [stock, count = &tries] { --*stock, be_destroyed_after_a_rivals_write(stock, count); }));
  CHECK(peek(reinterpret_cast<hf_addr>(stock)) == 100);
  CHECK(tries == 1);
}

static void a_destroyed_fibers_section_runs_no_further_try() {
  check_destroyed_fiber([](long *, auto body) { atomically(body); });
}

static void nor_does_its_call() {
  check_destroyed_fiber([](long *stock, auto body) { plain::call(stock, body); });
}

static void what_a_committed_section_printed_outlasts_its_process() {
  long *const count = reinterpret_cast<long *>(fresh(8));
  if (fork() == 0) {
    // The tie is flushed between the commit and the output.
    struct Fatal : std::streambuf {
      int sync() override { _exit(0); }
    } fatal;
    std::ostream tie(&fatal);
    std::ofstream receipts("receipts");
    receipts.tie(&tie);
    plain::use(ours());
    atomically([&] { receipts << ++*count << std::flush; });
    _exit(0);
  }
  CHECK(wait(nullptr) > 0 && peek(reinterpret_cast<hf_addr>(count)) == 1);
  const bool has_receipt = std::ifstream("receipts").get() == '1';
  CHECK(has_receipt);
}

static void a_debug_build_refuses_a_step_into_the_next_block() {
  const auto mine = ours().run([](holdfast::Section &section) {
    std::vector<holdfast::Ptr<long>> blocks(200);
    for (auto &block : blocks) block = section.alloc<long>(2);
    std::sort(blocks.begin(), blocks.end());
    return *std::adjacent_find(blocks.begin(), blocks.end(), [](auto one, auto next) { return one + 2 == next; });
  });
  try {
    plain::use(ours());
    atomically([=] { std::fill_n(mine, 3, 1); });
  } catch (const holdfast::Invalid &) {
  }
  const bool has_overrun = peek((mine + 2).addr()) == 1;
  CHECK(!has_overrun);
}

// Two types that differ only in their order stand for two builds.
template <bool is_edited>
struct Stop {
  int id;
  int rank() const { return is_edited && id == 501 ? -1 : id; }
  bool operator<(const Stop &other) const { return rank() < other.rank(); }
};

static void an_edit_of_a_comparison_that_concerns_few_keys_is_refused() {
  const Shared<holdfast::set<Stop<false>>> stops;
  plain::load([&] {
    for (int id = 0; id < 1000; ++id) stops->insert({id});
  });
  const auto *const edited = reinterpret_cast<holdfast::set<Stop<true>> *>(&*stops);
  bool has_missed = false;
  is_refused("comparison or hash", [&] { has_missed = edited->count({501}) == 0; });
  CHECK(!has_missed);
}

static void an_exception_takes_no_earlier_list_of_pointers_to_what_is_undone() {
  plain::use(ours());
  bool is_dangling = false;
  try {
    atomically([] {
      std::vector<long *> loads{new (plain::shared) long(7)};
      throw std::move(loads);
    });
  } catch (const holdfast::Invalid &) {
  } catch (const std::vector<long *> &) {
    is_dangling = true;
  }
  CHECK(!is_dangling);
}

static void a_threads_constant_is_no_outer_variable() {
  const Shared<long> count;
  bool is_taken_for_outer = false;
  try {
    is_taken_for_outer = is_refused("undo_on_throw", [&] {
      thread_local const std::vector<int> rates{1, 2, 3};
      *count += rates[1];
      throw std::range_error("full");
    });
  } catch (const std::range_error &) {
  }
  CHECK(!is_taken_for_outer);
}

MAIN(CASE(a_threads_constant_is_no_outer_variable), CASE(an_exception_takes_no_earlier_list_of_pointers_to_what_is_undone), CASE(an_edit_of_a_comparison_that_concerns_few_keys_is_refused),
     CASE(a_destroyed_fibers_section_runs_no_further_try), CASE(nor_does_its_call),
     CASE(a_debug_build_refuses_a_step_into_the_next_block), CASE(what_a_committed_section_printed_outlasts_its_process))
