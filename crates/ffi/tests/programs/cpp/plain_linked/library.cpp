#include <holdfast/plain.hpp>

#include "parts.hpp"

static void add_privately(long *word) { add_inline(word); }

void add_in_library(long *word) { add_inline(word); }
void (*function_of_library())(long *) { return add_privately; }
__attribute__((weak)) void add_replaceably(long *word) { *word += 1000; }
HOLDFAST_PURE void count_in_library(long *word) { ++*word; }
