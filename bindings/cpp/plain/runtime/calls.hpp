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

// The lists in ../stand_ins are made of these. The passes read them too, to report the calls that are in none.
#define STAND_IN(pattern, ...) {pattern, __VA_ARGS__},
#define AS_IT_IS(pattern) {pattern},

// For holdfast/plain.hpp (interface.cpp); for the heap, statics and exceptions (language.cpp); for strings and
// containers (library.cpp); and those of numbers.cpp, formats.cpp, clocks.cpp and streams.cpp.
StandIns interface_stand_ins();
StandIns language_stand_ins();
StandIns library_stand_ins();
StandIns number_stand_ins();
StandIns format_stand_ins();
StandIns clock_stand_ins();
StandIns stream_stand_ins();

// Null if it has none.
void *find_twin(const void *function);
// In static_names.cpp. Null if it is none of those.
const char *name_in_static_library(const void *function);
// Whether one executable or shared library defines both.
bool are_in_one_module(void *function, void *other);

}  // namespace holdfast::plain
