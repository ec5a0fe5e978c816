// Sections find the right twin across files and libraries, and stop where there is none.
#include <dlfcn.h>

#include <holdfast/plain.hpp>
#include <sstream>

#include "../check.hpp"
#include "parts.hpp"

using holdfast::plain::atomically;

// Marked only here.
HOLDFAST_PURE void tally_in_library(long *word);

void add_replaceably(long *word) { ++*word; }

static long *shared_word() {
  holdfast::plain::use(ours());
  return reinterpret_cast<long *>(fresh(8));
}

static void every_part() {
  const auto add_in_loaded = reinterpret_cast<void (*)(long *)>(dlsym(dlopen("./loaded.so", RTLD_NOW), "add_in_loaded"));
  CHECK(add_in_loaded);
  void (*volatile functions[])(long *) = {add_in_library, function_of_library(), function_of_foreign(), add_replaceably, add_in_loaded};
  long *const word = shared_word();
  atomically([&] {
    add_in_library(word);
    add_inline(word);
    add_replaceably(word);
    for (const auto function : functions) function(word);
  });
  add_in_loaded(word);
  CHECK(peek(reinterpret_cast<hf_addr>(word)) == 9);

  long undone = 0, kept = 0;
  THROWS(holdfast::Invalid, atomically([&] { add_in_library(&undone), count_in_library(&kept), ++*word; }, holdfast::Mode::read_only));
  CHECK(undone == 0 && kept == 1);
  THROWS(holdfast::Invalid, atomically([&] { tally_in_library(&kept), ++*word; }, holdfast::Mode::read_only));
  CHECK(kept == 2);

  char name[8] = "old";
  THROWS(holdfast::Invalid, atomically([&] { copy_in_library(name, "new"), ++*word; }, holdfast::Mode::read_only));
  CHECK(strcmp(name, "old") == 0);
}

static void both_print() {
  long *const word = shared_word();
  std::ostringstream first;
  report_in_library(word, first);
  CHECK(atomically([&] {
    std::ostringstream text;
    text << 7, puts("before"), report_in_library(word, text), puts("after");
    return text.str() == "70.5";
  }));
}

static void foreign_part() {
  long local = 0;
  atomically([&] { add_in_foreign(&local); });
}

MAIN(CASE(every_part), CASE(both_print), CASE(foreign_part))
