// What a section runs in place of a function that has no twin.
#pragma once

#include "own_heap.hpp"

namespace holdfast::plain {

struct StandIn {
  template <class Function>
  StandIn(const char *pattern, Function *instead) : pattern(pattern), instead(reinterpret_cast<void *>(instead)) {}
  // For a function that leaves nothing to undo, and is called as it is.
  StandIn(const char *pattern) : pattern(pattern), instead(nullptr) {}

  // Matches link names, as a shell's pattern matches files.
  const char *pattern;
  // If this has a twin, the twin is what runs.
  void *instead;
};
using StandIns = OwnVector<StandIn>;

// For holdfast/plain.hpp (interface.cpp); for the heap, statics and exceptions (language.cpp); and for strings and
// containers (library.cpp).
StandIns interface_stand_ins();
StandIns language_stand_ins();
StandIns library_stand_ins();

// Null if it has none.
void *find_twin(const void *function);
// Whether one executable or shared library defines both.
bool are_in_one_module(void *function, void *other);

}  // namespace holdfast::plain
