// Limits of plain sections. Each case demands what a user might hope for, and all but the destroyed fiber's section fail.
#include <sys/wait.h>

#include <fstream>
#include <functional>
#include <mutex>
#include <thread>

#include "common.hpp"

static void what_was_moved_in_before_an_exception_is_somewhere() {
  using Bare = std::vector<int, holdfast::allocator<int>>;
  const Shared<Bare> shared;
  Bare local{1, 2, 3};
  THROWS(std::exception, atomically([&] { *shared = std::move(local), throw std::range_error("full"); }));
  CHECK(local.size() + shared.copy().size() == 3);
}

static void what_went_by_way_of_a_standard_variable_is_somewhere() {
  const Shared<holdfast::vector<int>> shared;
  std::vector<int> local{1, 2, 3};
  THROWS(std::exception, atomically([&] { *shared = std::exchange(local, {}), throw std::range_error("full"); }));
  CHECK(local.size() + shared.copy().size() == 3);
}

template <class Store>
static void check_text_is_somewhere(Store store) {
  const Shared<holdfast::string> shared;
  std::string local = name_of(4);
  THROWS(std::exception, atomically([&] { store(*shared, std::move(local)), throw std::range_error("full"); }));
  const bool is_text_somewhere = local == name_of(4) || shared.copy() == name_of(4);
  CHECK(is_text_somewhere);
}

static void a_text_that_went_by_a_standard_parameter_is_somewhere() {
  check_text_is_somewhere([](holdfast::string &to, std::string text) { to = std::move(text); });
}

static void a_text_that_was_exchanged_and_converted_is_somewhere() {
  check_text_is_somewhere([](holdfast::string &to, std::string &&text) { to = holdfast::string(std::exchange(text, {})); });
}

HOLDFAST_PURE static std::vector<std::string> read_words() { return {"Albany", "Rye"}; }

static void a_pure_functions_result_does_not_outlive_its_section() try {
  const Shared<holdfast::string> shared;
  const bool is_result_refused = is_refused("neither place", [&] { *shared = std::move(read_words()[0]), throw 1; });
  CHECK(!is_result_refused);
} catch (int) {
}

static void nor_do_the_elements_of_a_vector_that_is_kept_empty() try {
  const Shared<holdfast::string> shared;
  holdfast::vector<holdfast::string> spare;
  const bool is_result_refused = is_refused("neither place", [&] {
    holdfast::vector<holdfast::string> batch{"Hudson Valley Orchards"};
    *shared = std::move(batch[0]);
    batch.clear();
    spare.swap(batch);
    throw 1;
  });
  CHECK(!is_result_refused);
} catch (int) {
}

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

static void a_lock_works_or_throws() try {
  std::mutex mutex;
  atomically([&, lock = std::function<void()>([&] { const std::lock_guard held(mutex); })] { lock(); });
} catch (const holdfast::Invalid &) {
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

MAIN(CASE(what_went_by_way_of_a_standard_variable_is_somewhere), CASE(a_pure_functions_result_does_not_outlive_its_section),
     CASE(a_text_that_went_by_a_standard_parameter_is_somewhere), CASE(a_text_that_was_exchanged_and_converted_is_somewhere),
     CASE(a_destroyed_fibers_section_runs_no_further_try), CASE(nor_does_its_call),
     CASE(nor_do_the_elements_of_a_vector_that_is_kept_empty), CASE(a_lock_works_or_throws), CASE(a_debug_build_refuses_a_step_into_the_next_block),
     CASE(what_was_moved_in_before_an_exception_is_somewhere), CASE(what_a_committed_section_printed_outlasts_its_process))
