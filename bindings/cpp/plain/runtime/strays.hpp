// Pointers to the process's own memory that a try has stored in the space. No other process could follow one.
//
// They are judged only when the body has ended, since a list may well hang from a local variable for a while.
#pragma once

#include <holdfast.h>

#include <cstddef>
#include <cstdint>

#include "../abi.hpp"
#include "own_heap.hpp"
#include "trace.hpp"
#include "undo_log.hpp"

namespace holdfast::plain {

class Strays {
 public:
  // A place in the space, and a word that it has had.
  using Store = std::pair<hf_addr, std::uintptr_t>;
  // Why a word is taken for a pointer, the weakest first.
  enum Evidence {
    // It lies in a struct's padding or arrays, whose unused bytes are full of stale addresses. It counts if nothing else leads to its block.
    maybe_unused,
    // It counts unless its block has been freed.
    untyped,
    // The compiler says so.
    typed
  };
  struct Stray {
    Evidence evidence;
    Trace trace;
    // For its tags.
    holdfast_plain_pointer_row row;
  };

  // Each of these two is told of a write to the space.
  void note_pointer(hf_addr at, std::uintptr_t pointer, const holdfast_plain_pointer_row &row);
  // Bytes of no known type are taken for a pointer only if they lead into a block that the try has allocated.
  void note_bytes(hf_addr at, const void *bytes, std::size_t len, UndoLog &log, Evidence evidence);

  void note_copy(Store original, hf_addr to);
  // Drops the words of no known type that lead into blocks which the try has freed.
  void forget_freed(UndoLog &log);
  // Nobody will follow what lies in a block of the space that the try has freed.
  void note_free(hf_addr block, std::size_t len);

  // Any of them may have been overwritten since.
  const OwnMap<Store, Stray> &all() const { return by_store_; }
  // The frames of the body lie below `first_frame`.
  void begin_try(hf_addr first_frame) {
    *this = {};
    first_frame_ = first_frame;
  }

 private:
  // A trace takes microseconds, and a sort of lists makes a stray for each move.
  static constexpr std::size_t max_traced = 64;

  Stray stored_here(Evidence evidence);

  OwnMap<Store, Stray> by_store_;
  std::size_t count_ = 0;
  hf_addr first_frame_ = 0;
};

}  // namespace holdfast::plain
