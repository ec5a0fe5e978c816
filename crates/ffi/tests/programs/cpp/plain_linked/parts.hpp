// A program in several parts, of which one is built without the pass. main.cpp says what must hold.
#pragma once
#include <ostream>

// In library.cpp, which is linked in, or is a shared library.
void add_in_library(long *word);
void (*function_of_library())(long *);
void add_replaceably(long *word);
void copy_in_library(char *to, const char *from);
void report_in_library(long *word, std::ostream &text);
// Marked HOLDFAST_PURE only where it is defined.
void count_in_library(long *word);

// In foreign.cpp, which is built without the pass.
void add_in_foreign(long *word);
void (*function_of_foreign())(long *);

// Every part has a copy, and the linker keeps foreign.cpp's.
__attribute__((noinline)) inline void add_inline(long *word) {
  static const long amounts[] = {1, 1, 1, 1};
  *word += amounts[*word & 3];
}
