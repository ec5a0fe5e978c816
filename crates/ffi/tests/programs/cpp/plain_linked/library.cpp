#include <cstdio>
#include <cstring>
#include <holdfast/plain.hpp>

#include "parts.hpp"

static void add_privately(long *word) { add_inline(word); }

void add_in_library(long *word) { add_inline(word); }
void (*function_of_library())(long *) { return add_privately; }
__attribute__((weak)) void add_replaceably(long *word) { *word += 1000; }
HOLDFAST_PURE void count_in_library(long *word) { ++*word; }
void tally_in_library(long *word) { ++*word; }

void report_in_library(long *word, std::ostream &text) {
  holdfast::plain::atomically([&] { std::printf("library %ld\n", ++*word), text << 0.5; });
}

__attribute__((noipa)) void copy_in_library(char *to, const char *from) { std::strcpy(to, from); }
// A shared library runs this before any constructor of the executable, whose copy of the runtime it uses.
static char early_name[8];
static const bool is_named = (holdfast::plain::atomically([] { copy_in_library(early_name, "early"); }), true);
