// Limits of plain sections. Each case demands what a user might hope for, and fails.
#include <sys/wait.h>

#include <fstream>

#include "common.hpp"

static void what_was_moved_in_before_an_exception_is_somewhere() {
  const Shared<holdfast::vector<int>> shared;
  holdfast::vector<int> local{1, 2, 3};
  THROWS(std::exception, atomically([&] { *shared = std::move(local), throw std::range_error("full"); }));
  CHECK(local.size() + shared.copy().size() == 3);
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

MAIN(CASE(what_was_moved_in_before_an_exception_is_somewhere), CASE(what_a_committed_section_printed_outlasts_its_process))
