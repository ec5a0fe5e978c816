// Pointers to the process's own memory that a try has stored in the space. No other process could follow one.
//
// They are judged only when the body has ended, since a list may well hang from a local variable for a while.
#pragma once

#include <holdfast.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

#include "own_heap.hpp"
#include "undo_log.hpp"

namespace holdfast::plain {

class Strays {
 public:
  struct Stray {
    std::uintptr_t word;
    // Whether the compiler says so. Otherwise it may be padding, which often has the address of a block that has been freed.
    bool is_pointer;
    // The calls that led to the store, the innermost first.
    std::array<std::uintptr_t, 20> calls;

    // The end of a message: how to find their lines.
    std::string trace() const;
  };

  // Each of these two is told of a write to the space.
  void note_pointer(hf_addr at, std::uintptr_t pointer);
  // Bytes of no known type are taken for a pointer only if they lead into a block that the try has allocated.
  void note_bytes(hf_addr at, const void *bytes, std::size_t len, UndoLog &log);

  // Nobody will follow what lies in a block of the space that the try has freed.
  void note_free(hf_addr block, std::size_t len);

  // By their place in the space. Any of them may have been overwritten since.
  const OwnMap<hf_addr, Stray> &all() const { return by_place_; }
  void clear() { *this = {}; }

 private:
  // A trace takes microseconds, and a sort of lists makes a stray for each move.
  static constexpr std::size_t max_traced = 64;

  Stray stored_here(std::uintptr_t word, bool is_pointer);

  OwnMap<hf_addr, Stray> by_place_;
  std::size_t count_ = 0;
};

}  // namespace holdfast::plain
